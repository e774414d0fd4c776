# J13: a restore that no depot detected repeated inode IDs

**Found by:** an independent, model-run test.

**How it showed:** The depots were down during 32,000 creates. After a restore, all 1,600 new files had the numbers of lost
ones.

**Cause:** Depots that had missed the lost history confirmed the copy, and a confirmed shard skipped no IDs.

**Fix:** From format version 5, a shard skips 2^30 to 2^31 IDs before its first create on a node that has started, also if
the depots confirm it.

**Rejected:** Skipping in a running shard while no depot renews. That misses a burst within one renewal interval. The long
skip at every start would use up the IDs after about 5,000 starts; the short one lasts for 87,000.

**Failed attempt:** Refusing creates until the short skip was applied, as for the long one. A new leader then logged no create
without a majority. They now follow the skip in the log.

**Cost:** One log entry for each shard after a node's start.

**Limit:** Over 17 million creates that no depot has seen can still overlap the skip.

**Test:** `tests/regressions/recovery/test_repeated_inode_ids.py`.
