# NO1: concurrent `quota set` commands lose limits

**Found by:** an independent, model-run test of cba6541.

**How it showed:** Three commands set different limits of one user at once, and all exited with 0. Four of ten users then lacked a limit.

**Cause:** `update_quota` in `src/cli/quota.cpp` sends back the whole record that it has read, and the shard stores it without a precondition.

**Not fixed yet.** The command should send only the fields that it changes, as `limit set` does.

**Test:** `tests/regressions/operations/test_concurrent_quota_changes.py`, an expected failure.
