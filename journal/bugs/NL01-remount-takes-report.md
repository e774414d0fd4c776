# NL1: a remount took the report of a lost write

**Found by.** An independent, model-run test of the mount.

**Cause.** A remount sends SYNCFS and discards its result. The mount counted every such request as a report, except those of `sync` and `umount`.

**Fix.** The request of a traceable caller counts only if that caller is in `syncfs`.

**What remains.** An untraceable caller's request always counts, since its `syncfs` would otherwise fail for ever. The file's own `fsync` still fails.

**Test.** `tests/regressions/mount/test_syncfs_after_remount.py`.

**Cost.** None.
