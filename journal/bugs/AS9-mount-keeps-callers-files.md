# AS9: the mount daemon kept the directory and descriptors of the caller of `mount`

**Found by:** an independent, model-run test.

**How it showed:** The caller's file system stayed busy, and a lock of `flock FILE mount ...` stayed held.

**Cause:** The mount helper only called `setsid`.

**Fix:** A daemon that the helper starts changes to `/`, and closes the descriptors that it was not given by an option.

**Test:** `tests/regressions/installation/test_helper_and_units.py`.
