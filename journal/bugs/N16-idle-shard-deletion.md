# N16: idle shards deleted data during an unaccepted rollback

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** A file that was migrated on the backup gave `EIO` with the newer metadata.

**Cause:** The mark is for one shard, but backups and the way back are for whole nodes.

**Fix:** A depot deletes nothing while any shard is marked.

**Test:** `tests/regressions/recovery/test_partial_rollback_mark.py`.

**Attempts and cost:** An earlier test required unmarked shards to go on deleting; it now requires the
opposite. No shard reclaims space until the rollback is accepted. A depot that restarts while the marked shard
is down does not know of the mark.
