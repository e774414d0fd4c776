# N17: fstab's `ro` and `noexec` missed other mount namespaces

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** A service with its own mount namespace could delete files on a read-only mount.

**Cause.** The helper mounted read-write and then remounted, which does not propagate.

**Fix.** It passes the options to `exnode mount --restriction`, which applies them in the mount call.

**Test.** `tests/regressions/mount/test_mount_helper.py`.

**Cost.** None (reasoned).
