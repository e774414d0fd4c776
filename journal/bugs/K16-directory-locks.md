# K16: locks on directories are local (open)

**Found by.** An independent model-run test of the documented limits.

**Symptom.** Two mounts both hold an exclusive `flock` lock on one directory.

**Cause.** `fuse_dir_operations` has no lock operation, so the kernel grants the lock itself and sends no
request.

**Given up:** the mount can neither see nor refuse the call. In a trial on Linux 7.3, a minimal FUSE server that
offered both kinds of lock received only OPENDIR and RELEASEDIR for `flock` and `fcntl` on a directory, and
two SETLKW requests for a file.

**Failed attempt.** A build took a cluster-wide lock for each open directory. A mount that did not get it locked the directory in its own
kernel, so that its programs could not. That excluded the second holder, but a mount cannot see which program wants the lock. While another mount
merely had the directory open, `LOCK_NB` gave `EAGAIN` and `flock -w 5` timed out. So it stayed after an unlock, and two shared locks
conflicted. Programs that lock a directory on one host, as the manual allows, would hang.

**Test.** `tests/regressions/mount/test_open_limits.py`, an expected failure.
