# SU14: `status` gave useless advice for a tier that snapshots fill

**Found by:** an independent, model-run test.

**How it showed:** It advised deleting or migrating files, which frees nothing.

**Cause:** The advice predates snapshots and the trash.

**Fix:** It names both, and the commands that free their bytes.

**Test:** `tests/regressions/retention/test_snapshot_paths.py`.
