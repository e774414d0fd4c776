# VD1 and VD2: some lost rules did not return

**Found by:** an independent, model-run test of the fix of [J18](J18-rotation-lost-in-rollback.md).

**How they showed:** After a forced recovery, rules that named a lost policy never returned if their node had restarted during the outage (VD1). A lost `rules clear` was not repeated (VD2).

**Cause:** Shard 0 refused the saved rules as invalid: the policy returned only a moment later, or the rule set was empty. The node then saved the older rules over its own.

**Fix:** An empty rule set needs no validation. A node keeps rules that are newer than the reply's, logs a warning, and offers them again with each new map.

**Test:** `test_lost_rules_wait_for_their_policy` and `test_cleared_rules_do_not_return` in `tests/regressions/recovery/test_rules_lost_in_rollback.py`. The first forces the order that the finder's
forced recovery reached by timing.
