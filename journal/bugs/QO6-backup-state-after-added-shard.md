# QO6: `status` denied an intact backup after a shard was added

**Found by:** an independent, model-run test.

**How it showed:** After `meta shards` beside a stopped archiver, the backup was `copying`, with "no intact restore point", although it restored every file.

**Cause:** `status` required a restore point of every shard, also of those that the archived cluster map does not have.

**Fix:** A shard other than the first does not count if no archiver has ever attached to it and it has no outdated mark.

**Test:** `tests/regressions/operations/test_backup_state_after_added_shard.py`.
