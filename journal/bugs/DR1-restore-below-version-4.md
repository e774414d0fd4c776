# DR1: during an upgrade, a restore request linked any file

**Found by:** an independent, model-run test.

**How it showed:** Below format version 4, a user gave a private file a second name by its inode number.

**Cause:** The shard ignored the request's trash entry, and the mount did not check the version.

**Fix:** `admit_request` checks the version, shard, writability and limit of every control request. The leader also refuses a restore until its own shard has version 4.

**Test:** `tests/regressions/retention/test_trash_restore_during_upgrade.py`.
