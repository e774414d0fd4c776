# RT18: `trash list` revealed names in a private directory

**Found by:** an independent, model-run test.

**How it showed:** The path of a user's entry showed where another user had moved its directory.

**Cause:** Paths were built without a permission check.

**Fix:** A directory whose ancestors the caller cannot search appears as `<inode N>`.

**Test:** `tests/regressions/retention/test_trash_paths.py`.
