# NM5: `O_NOATIME` had no effect if `fcntl` set it

**Found by.** An independent, model-run test of the mount.

**Cause.** The mount read the flag only at the open.

**Fix.** A READ uses the flags of its request.

**What remains.** Listings, `copy_file_range` and cached pages still use the flag of the open, since libfuse passes no other for them.

**Test.** `tests/regressions/mount/test_noatime_by_fcntl.py`.

**Cost.** None.
