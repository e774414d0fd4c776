# R57: another mount sees both names of a rename, or neither

**Found by.** An independent model-run test of the metadata core, and a model-run check of recorded
histories.

**Symptom.** An observer found both names in about half of the renames, and neither in 86 of 2,812.

**Cause.** The two names were revoked independently, and a lookup waited only for its own.

**Fix.** A revocation of either name keeps both unsettled. A cross-shard rename leaves its coordinator
only once the source is revoked.

**Test.** `tests/regressions/names/test_rename_atomicity.py`, and `test_rename_visibility.py` beside it.

**Cost.** Reasoned: a cross-shard rename waits for its two shards' revocations in turn.
