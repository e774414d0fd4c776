# R61: squashed root exceeds the rights of nobody

**Found by.** An independent model-run test of the mount.

**Symptom.** Squashed root created a setgid file of group 0, linked an unreadable file and moved a
foreign directory.

**Cause.** Root squash had its own, incomplete copy of the permission rules.

**Fix.** It uses the rules of `PermissionCheck` (R52). `ftruncate` on an open descriptor now works.
Opening a FIFO remains open as K37.

**Test.** `tests/regressions/names/test_access_checks.py`.

**Cost.** Reasoned: none beyond that of R52.
