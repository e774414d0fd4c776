# K22: `getxattr` returns an old ACL (open)

**Found by.** The project's own documents listed it.

**Symptom.** After a failover or an idle minute, the root or an `O_PATH` descriptor gives the old ACL.
Access checks use the new one.

**Cause.** The kernel caches ACLs without a timeout, and these paths send no request.

**Tried.** Nothing new was built. Invalidating on a timer makes the kernel ignore overlapping replies
and check an old mode, which is worse.

**Test.** `tests/regressions/names/test_stale_kernel_state.py`, expected to fail.
