# QO10: `incremental-rsync` advanced its cursor before the copy was on its disk

**Found by:** an independent, model-run test. Release cba6541 has it too.

**How it showed:** The target's file system lost power just after a run, and the cursor was on another disk. The copy kept old bytes, and later runs exited with 0.

**Cause:** The program synced nothing.

**Fix:** It calls `syncfs` for the target and for the new cursor, before it renames that cursor.

**What remains:** A further file system that is mounted below the target is not synced.

**Test:** `tests/regressions/retention/test_incremental_rsync_power_loss.py`.
