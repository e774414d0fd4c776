# NO1: concurrent `quota set` commands lose limits

**Found by:** an independent, model-run test of cba6541.

**How it showed:** Three commands set different limits of one user at once, and all exited with 0. Four of ten users then lacked a limit.

**Cause:** `update_quota` in `src/cli/quota.cpp` sends back the whole record that it has read, and the shard stores it without a precondition.

**Fix:** From version 5 the command sends the limits that it has read too. The shard refuses it if they have changed, and the command starts again.
A command with only the changed fields would need a new operation, which a mount of the previous release does not forward.

**Test:** `tests/regressions/operations/test_concurrent_quota_changes.py`.
