# NW6: an old size after a forced unmount

**Found by:** the history check, in its first run with forced unmounts.

**How it showed:** After `umount --force` of a running mount, `sendfile` on an old handle ended at the old size without an error.

**Cause:** The kernel answers from its cached size, and takes no notification once the connection is aborted.

**Why no mount can fix it.** `fuse_umount_begin` aborts the connection without a request, so the mount learns of it only afterwards. Its watchdog then sends the usual notifications, but newer kernels refuse them.
In a trial on Linux 7.3, `FUSE_NOTIFY_STORE` and `FUSE_NOTIFY_INVAL_INODE` succeeded before the unmount, and gave `EINVAL` after it. The source of 6.12 lacks that check. Every other change of the size needs a reply.

**Rejected by reasoning.** Keeping the leases, so that other mounts wait: no RELEASE says when the old handles are gone. A size that is always hidden: appends take their offset from it.

**Test.** `test_read_after_forced_unmount_fails` in `tests/regressions/mount/test_dead_mount_size.py`, an expected failure. The history check still exempts such handles.
