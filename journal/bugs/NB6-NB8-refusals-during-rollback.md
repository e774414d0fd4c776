# NB6 to NB8: intact backups were refused during a rollback

**Found by:** an independent, model-run test.

**How it showed:** Depots started late on old metadata (NB6), only one shard was rolled back (NB7), or an outdated backup had been restored (NB8).

**Cause:** The loss mark covered every earlier index. Each shard checked only its own rollback mark. Marks were ordered by generation, which a restore
lowers.

**Fix:** The loss mark ends at the last cut, and can be withdrawn during a rollback. An expiry first asks every shard. Marks are ordered by time
([design](../outdated-backups.md)).

**Test:** `tests/regressions/operations/test_backup_refusal_during_rollback.py`.
