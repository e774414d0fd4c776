# NB12: corrupt held fragments did not outdate the backup during a rollback

An earlier bug had the same ID: see [NB9](NB9-abandoned-restore.md).

**Found by:** a model-run review of the code.

**Cause:** A depot's report did not say whether an allocation was corrupt or absent. The lost changes may have released an absent one, so a shard that was marked as rolled back ignored
both, and the depot did not repeat the report.

**Fix:** A report lists which of its allocations are still stored, and the shard records those in any state. A restore also [asks the depots](../restore-check.md).

**Remains:** `status` does not count a held fragment whose file vanishes during a rollback while its depot is stopped, nor a report from a depot of release cba6541. The restore counts both.

**Test:** `RolledBackShardRecordsCorruptionButNoAbsenceOfAHeldAllocation`, and `tests/regressions/operations/test_unmarked_backup_loss.py`.
