# K22: `getxattr` returns an old ACL

**Found by.** The project's own documents listed it.

**Symptom.** After a failover or an idle minute, and on a paused or isolated mount, the root or an `O_PATH` descriptor gave the old ACL.
Access checks used the new one.

**Cause.** The kernel caches ACLs without a timeout, and these paths send no request.

**Fix.** `AclExpiry` invalidates an inode about 300 ms after the kernel has fetched its ACL, and before the mount
reports to a new leader. A plain timer had been rejected, as the kernel ignores the replies that overlap an
invalidation and checks its old mode. So the mount first confirms that mode, under a lease.

**Second fix.** Without a lease, the mount invalidates before it asks the shard. The watchdog does so for a mount that has been
stopped for 0.5 s. It cannot if it is frozen too ([K20](K20-dead-watchdog.md)).

**Test.** The three ACL tests in `tests/regressions/names/test_stale_kernel_state.py`.

**Cost.** Reasoned: one notification for each inode whose ACL the kernel fetches, as `ls -l` makes it do. A permission check that is
in progress at one of the second fix's invalidations uses the mode that the kernel had before.
