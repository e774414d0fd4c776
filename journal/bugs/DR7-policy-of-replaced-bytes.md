# DR7: a later write lowered the protection of a snapshot's bytes

**Found by:** an independent, model-run test.

**How it showed:** After a migration to one copy, a write of 1 byte moved 6 MiB that only a snapshot held from 6+3 to one copy.

**Cause:** A version inode has one policy, and took the live file's at each write.

**Fix:** It takes that only if its segments show that it tolerates as many failures. Otherwise the newly replaced bytes take the version's. A version inode for each policy was rejected, since every read of a snapshot would have to merge them.

**Test:** `tests/regressions/retention/test_snapshot_policy.py`.
