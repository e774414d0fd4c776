# NT18: the change feed missed a write during a rename between shards

**Found by:** an independent, model-run review, and then reproduced on a cluster.

**How it showed:** One mount renamed 400 files to another shard, while a second mount wrote to each. On busy cores, 1 to 3 of the writes had the old path and were later than
the last entry with the new path, in each of three runs. A reader that had copied the new path in between kept old bytes. On idle cores, none did.

**Cause:** The target's shard records the rename before the inode's shard learns the name.

**Fix:** From version 5, the inode's shard records `links_changed` with the new name in the command that stores it. Three runs then had no such write.

**Rejected:** Recording it only if the inode has changed since the rename began compares the clocks of two shards.

**Cost:** One more record for each rename into a directory on another shard than the inode.

**Test:** `ChangeFeedTest.RenameBetweenShardsIsRecordedByItsTargetAndItsInode`. The race needs a busy machine, so it has no cluster test.
