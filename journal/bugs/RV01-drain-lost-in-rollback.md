# RV1: a rollback of shard 0 ended a drain

**Found by:** a model-run review, as a lead. A model-run test then reproduced it.

**How it showed:** After a restore of the metadata, two drained depots were `up` again and open to new data, although
the operator was about to remove them. The runbook did not list drains among the commands to repeat.

**Cause:** Only the cluster map recorded a drain.

**Fix:** From metadata version 3, drains are among the settings that each metadata node keeps in its `credentials_dir`
and returns to a shard 0 that has lost them. For a depot that joined after the backup, the map reserves its ID with the drain.

**Test:** `test_drain_survives_restore` in `tests/regressions/recovery/test_map_changes_after_restore.py`.

**Cost:** As with restrictions, settings are only added: a drain that the backup has applies again, and a lost `--cancel`
must be repeated.

**A related lead that is no bug:** `meta shards` after an accepted rollback raises a second alert. The test
`test_shard_founded_again_needs_its_own_acceptance` shows that it names only a shard that the lost history had and that
was founded again. The depots still hold that shard's fragments, and its replicas might exist on nodes that the map has
lost, so their deletion needs its own acceptance. The runbook now says so.
