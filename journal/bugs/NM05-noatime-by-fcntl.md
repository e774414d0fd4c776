# NM5: `O_NOATIME` had no effect if `fcntl` set it

**Found by.** An independent, model-run test of the mount.

**Cause.** The mount read the flag only at the open.

**Fix.** A READ uses the flags of its request. So does a listing, whose flags the mount takes from the request before libfuse discards them.

**What remains.** `copy_file_range` and cached pages still use the flag of the open: `fuse_copy_file_range_in` has no flags of the handles, and a cached page needs no request.

**Test.** `tests/regressions/mount/test_noatime_by_fcntl.py`.

**Cost.** None.
