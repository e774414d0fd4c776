# N19: status was ok while removed nodes held majorities

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** Stopping the removed nodes at `ok` made 10 of 12 shards unavailable.

**Cause:** Only a Raft learner lowered the health.

**Fix:** `status` warns while a removed node is listed, a replica moves or a shard is missing.

**Test:** `tests/regressions/recovery/test_meta_remove_status.py`.

**Attempts and cost:** No cost.
