# NM6: with a subdirectory bound over the mount point, the mount could not reach its own files

**Found by.** An independent, model-run test of the mount.

**Symptom.** After another mount's truncation, `sendfile` and an `io_uring` append gave `EIO`.

**Cause.** It took the mount point for its root if the device matched.

**Fix.** The inode must match too. Otherwise it uses a detached mount, as after a lazy unmount.

**Test.** `tests/regressions/mount/test_subdirectory_over_mount_point.py`.

**Cost.** None in other set-ups.
