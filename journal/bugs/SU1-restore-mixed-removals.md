# SU1: a restore rolled back a database

**Found by:** an independent, model-run test.

**How it showed:** `trash restore` of a directory also brought back an old SQLite journal and git's lock files. The next open rolled back committed rows.

**Cause:** The restore took the newest entry of every name that the directory had ever lost.

**Fix:** Entries record their removal, and a restore undoes one: see [the design](../trash-removals.md).

**Cost:** Each kept removal reads two files in `/proc`. A restore below a live directory with several removals needs `--removal`.

**Test:** `tests/regressions/retention/test_trash_restore.py` and `test_trash_model.py`.
