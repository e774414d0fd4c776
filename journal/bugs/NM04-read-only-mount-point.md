# NM4: with a read-only mount point, `link` gave `ENOENT`, and appends landed after zeros

**Found by.** An independent, model-run test of the mount.

**Cause.** The mount waits for an inode's lock by a `setxattr` through its mount point. A read-only one refuses that call before the lock, and the wait ended at once.

**Fix.** After `EROFS` it repeats the call through a detached mount.

**What remains.** A read-only superblock has no such call. Nothing writes there, but `SEEK_END` can meet a hidden size (PR3).

**Test.** `tests/regressions/mount/test_read_only_mount_point.py`.

**Cost.** One detached mount for each such wait, in that set-up.
