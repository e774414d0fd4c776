# SU12: a trailing slash was ignored

**Found by:** an independent, model-run test.

**How it showed:** `trash list link/` listed nothing, and `--to recovered/` made a file of that name.

**Cause:** The slash was removed before the path was resolved.

**Fix:** Such a path follows its last link, and is refused as the target of a file.

**Test:** `tests/regressions/retention/test_trash_restore.py`.
