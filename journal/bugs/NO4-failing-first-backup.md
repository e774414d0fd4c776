# NO4: an archiver that kept failing its first copy raised no alert

**Found by:** an independent, model-run test.

**How it showed:** With a full archiver disk, the backup's age stayed at 0.4 s.

**Cause:** Each round attached again, which restarted the age.

**Fix:** From format version 5, the age runs until there is a restore point.

**Test:** `tests/regressions/operations/test_failing_first_backup.py`.
