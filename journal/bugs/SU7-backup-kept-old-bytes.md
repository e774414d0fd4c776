# SU7 and SU9: `incremental-rsync` kept old bytes, and reheated cold files

**Found by:** an independent, model-run test.

**How it showed:** A listed file of equal size and mtime was not copied. Each copied file counted as read. An absent target got only the changes.

**Cause:** The script left rsync's comparison of size and mtime on, lacked `--open-noatime`, and did not check its target.

**Fix:** It compares checksums, except for changes of attributes, and refuses a target that has become absent or empty. The package installs it as a program. `--ignore-times` was rejected, as it would rewrite the whole target in a full run.

**Cost:** A listed file is read once more, and a full run reads both trees.

**Test:** `tests/regressions/retention/test_incremental_rsync.py` and `test_incremental_backup.py`.
