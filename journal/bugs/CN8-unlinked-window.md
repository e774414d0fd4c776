# CN8: a silent mount blocked the deletion of newer files

**Found by.** An independent, model-run test.

**Symptom.** Once 65,536 files that a paused mount might know had been removed, newer files were not deleted either, and kept their quota.

**Cause.** The leader's window over the list of unlinked inodes made room for open inodes, but not for those that wait for a silent mount's eviction.

**Fix.** It makes room for those too, up to 4 million on each shard.

**Test.** `tests/regressions/scale/test_unlinked_window.py`.

**Cost.** About 50 bytes of the leader's memory for each such inode (estimated).
