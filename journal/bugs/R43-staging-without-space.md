# R43: short files of a nearly full tier filled the staging tier

**Found by.** An independent model-run test of the data path.

**Symptom.** 144 MiB were accepted with 23 MiB available, and `mirror` then had no space.

**Cause.** Between the users' reserve and that of migration, bytes were staged but never coded.

**Fix.** There they are staged on the policy's own tier, which limits them, and where compaction codes
them.

**Still open.** A burst that starts above that level can stage more than the tier holds before coding
begins. That needs each shard's backlog counted against the tier, which was not tried.

**Test.** `tests/regressions/data/test_staging_space.py`; `tests/regressions/data/test_known_issues.py`.

**Cost.** Short writes to such a tier have its latency (reasoned).
