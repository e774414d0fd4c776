# M11: `umount` returned before the stores of a closed file were saved

**Found by.** A model's test for an attempt at [M8](M08-paused-unmount.md).

**Symptom.** After `close`, a store, `munmap` and `umount`, a kill of the mount process lost the store.

**Cause.** K8's fix assumed that an unmount sends SYNCFS. `fuse_kill_sb_blk` sends DESTROY and aborts the
connection before the kernel syncs. The RELEASE that would save the bytes is asynchronous.

**Fix.** The handler of DESTROY saves all files.

**Test.** `tests/regressions/mount/test_syncfs.py`.

**Cost.** `umount` waits for such bytes, also through an outage, unless it has `--force` (reasoned).
