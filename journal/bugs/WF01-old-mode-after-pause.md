# WF1: a paused mount granted access that a `chmod` had removed

**Found by.** An independent model-run retest of the second fix for [K22](K22-stale-acl.md), which caused it.

**Symptom.** After a pause or partition of 1.3 s, a user read a file in a directory whose `chmod 700` had returned earlier: 62 of 64 times, and 0 of 64
without that fix.

**Cause.** The fix's invalidation overlapped the blocked GETATTR, so the kernel ignored the reply and checked its expired mode.

**Fix.** That fix is undone, as K22 gives only an old answer from `getxattr`.

**Test.** `test_paused_mount_denies_access_after_chmod` in `tests/regressions/names/test_checks_beside_acl_changes.py`.

**Cost.** K22 is open again.
