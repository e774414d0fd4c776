# NS3: `fsck` waited 30 s for a depot that had just been paused

**Found by.** An independent, model-run test of the fix of [SC2](SC2-queued-handshakes.md), which caused it.

**Symptom.** If a depot freezes within 2 s before `fsck` starts, the command takes 30 s instead of 5. Its result is the same.

**Cause.** A pending handshake fails after 5 s only for a depot that the map shows as down at the start. Doing so for all would report a busy depot as unreachable, which is worse.

**Fix.** After 5 s, `fsck` stops waiting for a depot that has never answered as soon as the current map shows it as down.

**Test.** `tests/regressions/scale/test_fsck_beside_paused_depot.py`.
