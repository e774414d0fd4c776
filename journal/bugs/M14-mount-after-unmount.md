# M14: `mount` failed just after `umount`

**Found by.** A model-run test of the package's `mount.exnode` with an fstab line.

**Symptom.** With a `metrics_address`, 17 of 20 such calls gave "cannot listen on metrics_address".

**Cause.** The old process stops after `umount` has returned, and kept its port for over a second.

**Fix.** A daemon waits up to 5 s for that address.

**Test.** `tests/regressions/mount/test_mount_helper.py`.

**Cost.** A wrong address is reported 5 s later.
