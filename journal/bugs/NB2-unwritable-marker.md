# NB2: held bytes were freed although the outdated marker could not be written

**Found by:** an independent, model-run test.

**How it showed:** With a read-only `credentials_dir`, a restore after `archiver detach` exited with 0, and the file gave `EIO`.

**Cause:** The failure was only logged.

**Fix:** The node retries each second, and reports no release to depots meanwhile. `status` names the cause. That costs space until the directory is
writable; exiting would have stopped every node with the same configuration.

**Test:** `tests/regressions/operations/test_unwritable_backup_marker.py`.
