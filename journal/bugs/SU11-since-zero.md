# SU11: `trash purge --since 0s` deleted every entry

**Found by:** an independent, model-run test.

**How it showed:** The option was ignored.

**Cause:** 0 stood for no filter.

**Fix:** The default is the longest duration, and 0 selects nothing.

**Test:** `tests/regressions/retention/test_trash_restore.py`.
