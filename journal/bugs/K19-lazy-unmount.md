# K19: copies ended early after `umount -l`

**Found by.** Documented as a limit; an independent model-run test reproduced it.

**Symptom.** `copy_file_range` omitted another mount's synced append.

**Cause.** The size was set by a walk through the mount point.

**Fix.** The notification of [R14](R14-revocation-with-old-size.md) needs no path. [YM1](YM01-lost-mount-point.md) covers truncations.

**Test.** `tests/regressions/mappings/test_two_mounts.py`.

**Cost.** None (reasoned).
