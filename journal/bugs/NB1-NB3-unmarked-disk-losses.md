# NB1 and NB3: J60 remained during a rollback, and after a failed start of another archive

**Found by:** an independent, model-run test.

**How it showed:** Disks were lost one after another, the restore exited with 0, and the file gave `EIO`.

**Cause:** The first fix scanned for losses neither while the shard was rolled back nor while it had no acknowledged restore point.

**Fix:** It scans in both states. A loss mark ends at the shard's last cut, so one on an old copy does not cover the newer archive.

**Test:** `tests/regressions/operations/test_unmarked_backup_loss.py`.
