# H5: a recovery during an upgrade left two names for one link

**Found by:** one run of `.ci/run`, at 009c548. The test had passed in the two runs of the regression tests before.

**How it showed:** After `meta resume-reclamation`, `fsck` reported "link count 1 and 2 names".

**Cause:** Below metadata version 3, a forced recovery or a rollback mark cannot request the repair, and nothing repeated the
request at the upgrade. The test passed if a depot had renewed after the lost rename, as its report then requested a repair.

**Fix:** The command that raises a shard to version 3 requests the repair if the shard was ever recovered or rolled back. That
also repairs what a released program's recovery has left. The repair now reads which shards are outdated after it has frozen
them, as a request just before the freeze could be dropped (by reasoning).

**Wrong guess:** that the rollback was accepted too early. It fails with no rollback reported at all.

**Test:** `test_upgrade_repairs_recovery_that_no_depot_reports` in `tests/regressions/recovery/test_recovery_transactions.py`, which
stops the depots before the rename. `test_lost_rename_of_released_program_leaves_one_name[1]` is no longer an expected failure.

**Cost:** In a cluster with such a history, `link`, `unlink` and `rename` wait for one repair at the end of the upgrade.

**Limit:** No repair runs while a metadata node still has an older program. That is listed under [R24](R24-half-rename.md).
