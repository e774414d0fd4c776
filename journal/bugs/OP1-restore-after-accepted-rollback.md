# OP1: a restore after an accepted rollback made older files unreadable

**Found by:** an independent, model-run test.

**How it showed:** The cluster ran on an old copy of its metadata, the rollback was accepted, and the metadata was lost again before the archiver had
copied it. `status` said `lagging`, the restore exited with 0, and 8 of 8 files gave `EIO`.

**Cause:** `accept_rollback` frees what only the newer archive references, but only two other operation IDs wrote the outdated marker.

**Fix:** The acceptance raises the shard's release mark, and replicas derive their marker files from the state ([design](../outdated-backups.md)).
An archiver that starts on an older copy of its archive raises it too.

**Test:** `tests/regressions/operations/test_backup_after_rollback.py`, and `tests/regressions/recovery/test_backup_marks.py` for the siblings.
