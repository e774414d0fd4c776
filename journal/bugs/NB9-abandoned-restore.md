# NB9: no mark covered the restore points of an abandoned restore

**Found by:** an independent, model-run test.

**How it showed:** After a return to the original metadata, bytes were freed, and a restore of the archive exited with 0 and gave `EIO`.

**Cause:** Marks compared command indexes across histories, and a restore adds 2^40 to them.

**Fix:** A release mark covers every earlier restore point of another history ([design](../outdated-backups.md)).
The converse, a mark of the abandoned history that covered every later backup (NB12), had the same cause.

**Test:** `tests/regressions/operations/test_marker_of_abandoned_restore.py` and
`tests/regressions/operations/test_backup_of_abandoned_restore.py`.
