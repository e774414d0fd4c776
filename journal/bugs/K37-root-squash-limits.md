# K37: limits of root squash (partly fixed)

**Found by.** The project's own documents listed it.

**Symptom.** ACL entries for nobody were ignored. `access`, `chdir` and opening a FIFO answer as for
root. A mount's key gives all files.

**Cause.** The check read only mode bits. Under `default_permissions` the kernel decides those three
calls without a request. Mounts are trusted to state their users.

**Fix.** ACLs now apply, through `PermissionCheck`. Nothing was tried for the rest.

**Test.** `tests/regressions/names/test_access_checks.py`, with an expected failure for the three calls.

**Cost.** Reasoned: squashed root fetches the extended attributes of inodes that have any.
