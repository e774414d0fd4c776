# YM4: root of a user namespace keeps setuid bits

**Found by.** An independent model-run test of the client.

**Symptom.** After a write or truncation under `unshare -Ur`, a file kept mode 6755. On tmpfs it gets 755.

**Cause.** The mount accepted `CAP_FSETID` in the caller's own namespace. `setattr_should_drop_suidgid` (`fs/attr.c`) does not.

**Fix.** The capability must hold in the mount's namespace.

**Test.** `test_root_of_user_namespace_clears_setuid_bits` in `tests/regressions/names/test_access_checks.py`.

**Cost.** None.
