# WA1: an empty lost shard blocked the return of later shards

**Found by:** an independent model-run retest of the fix of QH3, whose change to a test helper exposed it.

**How it showed:** A recovered map lacked an empty shard 4 and a shard 5 with a file. `meta shards 6` had no effect, and the
file gave `EIO`.

**Cause:** Only a replica with inodes showed that a shard existed. Any other had to be founded, which waits for the acceptance
of the rollback, and shards join in order.

**Fix:** While shard 0 is marked, a shard also returns if a majority of its voters answers.

**Test:** `test_added_shard_returns_with_its_files` in `tests/regressions/recovery/test_lost_shard_adoption.py`.

**Cost:** None.
