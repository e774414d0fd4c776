# QM4: the mount's own check combined an old mode with a removed ACL

**Found by.** An independent, model-run test of the fix of [VC3](VC03-widened-mode-beside-acl.md). cba6541 has it too.

**Cause.** `PermissionCheck` reads the record and then the ACL, as the kernel does. If the ACL was replaced by a wider mode in between, the old mode alone gave `EACCES`.

**Fix.** Before it denies access to an inode with extended attributes, it reads the mode again, and repeats the check if that has changed.

**What remains (reasoned).** Two changes during one check that restore the mode.

**Test.** `tests/regressions/names/test_access_beside_repeated_acl_changes.py`. It waits for the calls between changes, which the original did not.

**Cost.** One more read of the record, usually cached, for each such denial.
