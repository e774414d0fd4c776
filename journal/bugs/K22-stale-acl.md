# K22: `getxattr` returns an old ACL

**Found by.** The project's own documents listed it.

**Symptom.** After a failover or an idle minute, the root or an `O_PATH` descriptor gives the old ACL.
Access checks use the new one.

**Cause.** The kernel caches ACLs without a timeout, and these paths send no request.

**Fix.** `AclExpiry` invalidates an inode about 300 ms after the kernel has fetched its ACL, and before the mount
reports to a new leader. A plain timer had been rejected, as the kernel ignores the replies that overlap an
invalidation and checks its old mode. So the mount first confirms that mode, under a lease.

**What remains.** The ACL stays while the mount is paused, as a test shows. Reasoned: also while it has no lease, and if it
cannot walk to an inode whose mode is unconfirmed.

**Failed attempt (02845a9).** An invalidation by the watchdog, and when the lease lapses, made `getxattr` right. It overlapped each blocked GETATTR, so
the kernel checked permissions against the old mode ([WF1](WF01-old-mode-after-pause.md)). It was undone.

**Test.** `tests/regressions/names/test_stale_kernel_state.py`, with an expected failure for the paused mount.

**Cost.** Reasoned: one notification for each inode whose ACL the kernel fetches, as `ls -l` makes it do.
