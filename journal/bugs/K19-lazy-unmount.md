# K19: copies ended early after `umount -l`

**Found by.** Documented as a limit; an independent model-run test reproduced it.

**Symptom.** `copy_file_range` omitted another mount's synced append.

**Cause.** The size was set by a walk through the mount point.

**Fix.** The notification of [R14](R14-revocation-with-old-size.md) needs no path. After a truncation, a short
read lowers the size (reasoned).

**Test.** `tests/regressions/mappings/test_two_mounts.py`.

**Cost.** Such a short fill first waits 1 s for a walk (reasoned).
