# WF2: a permission check combines the old mode with the new ACL

**Found by.** An independent model-run retest of a fix for K22. The bug is older than that fix.

**Symptom.** A file has mode 644 and an ACL that denies one user. While `setfacl` makes it 600 without an ACL, that user can open it: in 20 of 40
rounds on one mount, and 9 of 40 across two.

**Cause.** The kernel reads the mode, and then asks for the ACL. That request waits for the change.

**Failed attempt.** A prototype answered with `ESTALE` whenever the kernel's attributes were not the record's, so that the path walk repeats. It left 0 and 1
of 40 rounds, presumably because another caller had already refreshed the mode. It also made 42 of 4,765 `fgetxattr` calls fail beside another mount's `chmod`, so it
was not kept.

**Fix.** An ACL takes precedence over the mode, so only the answer "no ACL" is dangerous. For 10 s after the kernel has had a wider mode
that an ACL may have restricted, a user other than the owner and root gets the three-entry ACL of the current mode instead. The kernel then
decides with the caller's own credentials, so this covers `access`, path search and callers whom `/proc` does not show. OPEN and OPENDIR
also repeat the check, without a time limit.

**Option rejected by reasoning.** Repeating only the check of OPEN, for 60 s after the ctime, depends on clocks, and misses every call that
sends no further request.

**What remains.** Reasoned, not reproduced: `access` or a path search can still pass if its thread is preempted between the two steps for
over 10 s, or while root or the owner makes the kernel cache the absence of the ACL.

**Cost.** In those 10 s, `getxattr` can return the three-entry ACL instead of `ENODATA`.

**Test.** `tests/regressions/names/test_checks_beside_acl_changes.py`. Its five cases of this bug fail without the fix.
