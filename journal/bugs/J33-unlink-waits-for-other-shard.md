# J33: after a recovery, `rm` waits for an unrelated shard

**Found by:** an independent, model-run test.

**How it shows:** `rm` of a file on the recovered shard hangs for as long as another shard is down.

**Cause:** The recovered shard stays frozen until a repair has scanned all shards.

**Failed attempt:** `journal/patches/J33.patch` lets a frozen shard, until the repair begins, remove the only name of a file whose
inode is on the same shard. It deletes no inode meanwhile, so that the repair can keep a name that a lost rename has left on another
shard. The patch passes the test below. But its own test of that lost rename fails: the new name gives `ESTALE` after the repair.
The likely cause is that the mounts have seen the inode in the unlinked list, and refuse to open one whose deletion they have
allowed (`OpenInodes`). A frozen shard would have to withhold that list. A wait is better than an unreadable file, so the patch is not applied.

**Test:** `tests/regressions/recovery/test_forced_recovery.py::test_unlink_does_not_wait_for_unrelated_shard`, an expected failure.
