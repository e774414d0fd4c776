# J60: a lagging backup lost its files to disk replacements

**Found by:** an independent, model-run test.

**How it showed:** With the archiver stopped, three disks were replaced one at a time, each after the repair. `status` said `lagging`, the restore gave
no warning, and 6 of 6 files gave `EIO`.

**Cause:** The restore point names the old fragments, which are only held. Nothing noticed their loss.

**Fix:** The leader counts the lost and damaged fragments of each held segment, and marks the backup as outdated once they exceed its parity. The hold stays,
so `--use-outdated` loses only those segments. [The design](../outdated-backups.md) says why held fragments are not rebuilt.

**Cost:** A held allocation's record has about 12 more bytes. With a stalled archiver and a lost depot, the leader scans up to 5,120 records a second.

**Test:** `tests/regressions/operations/test_held_allocations.py`, and `tests/regressions/recovery/test_backup_marks.py`.
