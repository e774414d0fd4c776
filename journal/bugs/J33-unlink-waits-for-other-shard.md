# J33: after a recovery, `rm` waits for an unrelated shard

**Found by:** an independent, model-run test.

**How it shows:** `rm` of a file on the recovered shard hangs for as long as another shard is down.

**Cause:** The recovered shard stays frozen until a repair has scanned all shards.

**Failed attempt:** `journal/patches/J33.patch` lets a frozen shard, until the repair begins, remove the only name of a file whose
inode is on the same shard. It deletes no inode meanwhile, so that the repair can keep a name that a lost rename has left on another
shard. The first version failed its own test of that lost rename: the new name gave `ESTALE` after the repair. The mounts had seen the inode in the unlinked
list, and refuse to open one whose deletion they have allowed (`OpenInodes`).

**Second attempt:** A frozen shard now withholds that list, and the patch passes both tests, in one run. It is still not applied, because of
[QO7](QO07-trash-after-shard-restore.md): the recovered shard may have lost `start_trash`, which only the repair returns to it. An earlier `rm` would then bypass the trash (reasoned). Starting the trash
at each freeze would prevent that, but every cluster that was ever recovered would then look up a period for each removal. That was not built. The patch would also leave `rmdir`, `rename` and `link` waiting, and
all removals during the scans. A wait is better than a lost file.

**Test:** `tests/regressions/recovery/test_forced_recovery.py::test_unlink_does_not_wait_for_unrelated_shard`, an expected failure.
