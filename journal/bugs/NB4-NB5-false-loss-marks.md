# NB4 and NB5: the fix of J60 refused intact backups

**Found by:** an independent, model-run test.

**How it showed:** All depots were merely silent before the metadata was lost (NB4), or one disk had been replaced before the upgrade (NB5).

**Cause:** The scan counted silent depots as lost, and a held allocation of version 4 as an only copy.

**Fix:** No scan starts while most depots are silent. Records of version 4 count by depot, against the smallest parity.

A silent minority still marks the backup, and at first the restore then refused it. Now it [asks the depots](../restore-check.md), and their answer replaces the mark.

**Test:** `tests/regressions/operations/test_intact_backup_refusal.py`, and `test_restore_check.py` beside it.
