# TV1: `depot remove` accepted a depot that the backup still needed

**Found by:** an independent model-run test, before any release had the command.

**How it showed:** With the archiver stopped, three depots were drained and removed. A restore of the lagging backup then gave `EIO`.

**Cause:** The command counted only the fragments of live segments. A drained fragment stays held until the backup has passed its move.

**Fix:** It also refuses while any shard holds bytes on the depot.

**Test:** `tests/regressions/recovery/test_remove_depot_with_backup.py`.
