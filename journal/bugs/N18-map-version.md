# N18: depots ignored the maps of a recovered shard 0

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** With a slow clock on the survivor, reads gave `EIO` after a key rotation.

**Cause:** Map versions follow the wall clock, and caches drop a lower version.

**Fix:** Each process reports its version when it connects, and shard 0 continues above the highest. A
recovery also adds 1,000, so that no version repeats.

**Test:** `tests/regressions/recovery/test_map_version_after_recovery.py`.

**Attempts and cost:** Putting the recovery count into the version was rejected: nodes that cached such a map
would never follow a backup from before the recovery. The cost is one log entry.
