# NM5: `O_NOATIME` had no effect if `fcntl` set it

**Found by.** An independent, model-run test of the mount.

**Cause.** The mount read the flag only at the open.

**Fix.** A READ uses the flags of its request. So does a listing, whose flags the mount takes from the request before libfuse discards them.

**What remains.** `copy_file_range` and cached pages still use the flag of the open: `fuse_copy_file_range_in` has no flags of the handles, and a cached page needs no request.
Nor does `F_SETFL` send one, so no request tells the mount of the change.

**Rejected by reasoning.** Refusing every copy, so that the kernel repeats it with READ requests, would slow all copies. Reading `/proc/PID/fdinfo` is a further inference about callers, and does not help with cached pages.

**Test.** `tests/regressions/mount/test_noatime_by_fcntl.py`.

**Cost.** None.
