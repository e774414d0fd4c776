# WF2: a permission check combines the old mode with the new ACL

**Found by.** An independent model-run retest of a fix for K22. The bug is older than that fix.

**Symptom.** A file has mode 644 and an ACL that denies one user. While `setfacl` makes it 600 without an ACL, that user can open it: in 20 of 40
rounds on one mount, and 9 of 40 across two.

**Cause.** Reasoned: the kernel reads the mode, and then asks for the ACL. That request waits for the change.

**Failed attempt.** A prototype answered with `ESTALE` whenever the kernel's attributes were not the record's, so that the path walk repeats. It left 0 and 1
of 40 rounds, presumably because another caller had already refreshed the mode. It also made 42 of 4,765 `fgetxattr` calls fail beside another mount's `chmod`, so it
was not kept. Limiting it to traced calls other than `getxattr` was not tried.

**Test.** The expected failure `test_user_whom_both_acls_deny_cannot_read` in `tests/regressions/names/test_checks_beside_acl_changes.py`.
