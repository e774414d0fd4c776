# R63: `mkdir` chooses a shard that is down

**Found by.** An independent model-run test of the metadata core.

**Symptom.** Every second `mkdir` on a healthy shard of two hung.

**Cause.** New directories went to the shards in turn, whatever their state, after reads of their
ancestors without a timeout.

**Fix.** A directory stays on its parent's shard if the chosen one has no responsive leader. Ancestors
on such shards are skipped, and other reads of them time out after 1 s. Until the mount notices an
outage, it can still choose that shard ([J37](J37-mkdir-on-failed-shard.md)).

**Test.** `tests/regressions/names/test_mkdir_during_outage.py`.

**Cost.** Reasoned: directories are spread less evenly during an outage.
