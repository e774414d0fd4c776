# K16: locks on directories are local (open)

**Found by.** An independent model-run test of the documented limits.

**Symptom.** Two mounts both hold an exclusive `flock` lock on one directory.

**Cause.** `fuse_dir_operations` has no lock operation, so the kernel grants the lock itself and sends no
request.

**Given up:** the mount can neither see nor refuse the call. In a trial on Linux 7.3, a minimal FUSE server that
offered both kinds of lock received only OPENDIR and RELEASEDIR for `flock` and `fcntl` on a directory, and
two SETLKW requests for a file.

**Test.** `tests/regressions/mount/test_open_limits.py`, an expected failure.
