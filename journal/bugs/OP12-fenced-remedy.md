# OP12: the remedy for a fenced node erased the only replica of other shards

**Found by:** an independent, model-run test.

**How it showed:** Two survivors had each recovered half of the shards. `status` advised emptying both, one at a time; after
the first, two shards had no voter.

**Cause:** The advice ignored the node's other replicas, and no command could drop a single one.

**Fix:** `status` advises emptying a fenced or corrupt node only if each of its shards answers and keeps a majority and an
intact replica. `exnode meta discard-fenced` drops just the replicas of shards that a running node leads with a higher
recovery rank. The runbook and the log messages name it.

**Rejected:** Advising a third node first. Each shard then has two voters, so emptying one still takes its majority; and the
fenced member blocks every move.

**Test:** `tests/regressions/recovery/test_fenced_remedy.py` follows the advice until both survivors vote in all shards.
