# K66: a lost command was confirmed after an earlier rollback mark

**Found by:** the simulation of old disks, in one of 3,000 seeds.

**How it showed:** A create returned success after a failover, although the new leader lacked the file.

**Cause:** A rollback mark begins an epoch within a term, and gave the previous epoch no last index. The leader kept giving
its clients positions in that previous epoch. When a restore later lost the end of that term, every such position still counted as
part of the shard's history. So the new leader did not refuse the mount, and confirmed its own entry at the lost command's index.

**Fix:** From format version 4, such an epoch ends where its term ends. The seed failed without this change and passed with it.

**Test:** `RollbackTest.DetectsALossInTheTermOfAnEarlierRollbackMark`. It replaces a test of the seed, which any change to the
simulation's random draws would have made meaningless.

**Wrong guesses:** That the client confirmed its latest position instead of the reply's own, and that an epoch's end included
configuration entries of the next term. The second was a real but different fault. The end now comes from the Raft log, so it is
also right after a restart.
