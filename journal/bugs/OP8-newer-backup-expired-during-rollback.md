# OP8: the newer backup was refused as outdated during a rollback

**Found by:** an independent, model-run test.

**How it showed:** On a copy of the metadata that was older than `hold_limit`, the runbook's restore was refused, although no depot had deleted a byte.

**Cause:** The leader measured the age of the old copy's restore point, and ended the hold.

**Fix:** No hold ends while the shard is marked as rolled back, as it frees nothing then. `meta restore --shards` reads only the markers of those shards.

**Test:** `tests/regressions/operations/test_backup_after_rollback.py`.
