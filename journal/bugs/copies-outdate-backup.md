# Dropped copies ended the backup's restore point

**Found by.** An independent model-run test.

**Symptom.** While the archiver was down, users wrote only new files to a tier that held cached copies. The backup became `outdated` within 6 s.

**Cause.** The copies that the writes displaced were held for the backup like any dropped allocation. A hold that fills a tier is ended, and the restore point with it.

**Fix.** No hold covers a cached copy. After a restore, a missing one is read around and replaced like any lost copy.

**Test.** `test_backup_does_not_hold_dropped_copies` in `tests/integration/test_copies.py`.
