# NB11: a second restore from an intact archive was refused for lost disks

**Found by:** an independent, model-run test.

**How it showed:** A cluster that was deleting files was restored, and the rollback was accepted without an archiver. The backup then counted as outdated.

**Cause:** The restored state still held what only the previous restore point named. Depots had deleted that, and reported it as missing.

**Fix:** A restore moves the hold to its own restore point.

**Test:** `tests/regressions/operations/test_second_restore.py`.
