# N28: a key rotation during a partition failed reads

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** A shard whose nodes were cut off from shard 0 gave `EIO`.

**Cause:** The old key was retired by a timer, while that shard's leader still signed with it.

**Fix:** The grace period starts once every shard's leader has confirmed the new map.

**Test:** `tests/regressions/recovery/test_metadata_partitions.py`.

**Attempts and cost:** The old key stays valid, and the command waits, while any shard is unavailable.
