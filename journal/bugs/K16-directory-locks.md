# K16: locks on directories are local (open)

**Found by.** An independent model-run test of the documented limits.

**Symptom.** Two mounts both hold an exclusive `flock` lock on one directory.

**Cause.** `fuse_dir_operations` has no lock operation, so the kernel grants the lock itself and sends no
request.

**Attempts.** None. The mount can neither see nor refuse the call, so a fix needs a change of the kernel.

**Test.** `tests/regressions/mount/test_open_limits.py`, an expected failure.
