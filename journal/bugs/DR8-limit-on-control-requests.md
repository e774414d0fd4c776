# DR8: `snapshot restore` ignored a user's limit

**Found by:** an independent, model-run test.

**How it showed:** It read 64 MiB/s under a limit of 4.

**Cause:** No control request counted as a call.

**Fix:** Snapshot reads count with their bytes, and trash and cache requests as operations.

**Test:** `tests/regressions/retention/test_restore_bandwidth.py`.
