# L3: a purge failed on a mount point

**Found by:** an independent model-run test of the operator's tools, as a lead from reading.

**How it showed:** `postrm purge` exited with 1 if `/var/log/exnode` was a mount point, or `/var/lib/exnode` an
empty one.

**Cause:** `rmdir` gives `EBUSY` there.

**Fix:** The script leaves mount points.

**Test:** `test_purge_keeps_an_empty_mount_point` in `tests/integration/test_package.py`.

**Cost:** None.

**RJ5,** from an independent model-run retest: the purge also failed if such a directory was a symbolic link. It now
keeps the link (`test_purge_keeps_a_symbolic_link`).
