# NS3: `fsck` waits 30 s for a depot that has just been paused (open)

**Found by.** An independent, model-run test of the fix of [SC2](SC2-queued-handshakes.md), which caused it.

**Symptom.** If a depot freezes within 2 s before `fsck` starts, the command takes 30 s instead of 5. Its result is the same.

**Cause.** A pending handshake fails after 5 s only for a depot that the map shows as down at the start. Doing so for all would report a busy depot as unreachable, which is worse.

**Fix to try.** End the wait once the current map shows the depot as down.

**Test.** `tests/regressions/scale/test_fsck_beside_paused_depot.py`, an expected failure.
