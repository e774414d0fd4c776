# SU8: a snapshot's mount answered from the live state

**Found by:** an independent, model-run test.

**How it showed:** A backup of such a mount stored the live cursor, and missed files for good. `usage` counted later files.

**Cause:** The mount passed every query that a snapshot cannot answer to the live shards.

**Fix:** It refuses the control requests that read the live files.

**Test:** `tests/regressions/retention/test_incremental_backup.py`.
