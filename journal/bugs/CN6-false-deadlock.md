# CN6: `EDEADLK` without a deadlock

**Found by:** an independent, model-run test.

**How it showed:** Three processes locked in ascending order. After two of their waits had been interrupted within 0.8 s, the
third got `EDEADLK`.

**Cause:** An interrupted wait stays listed, so the leader first only marks the wait that closes a cycle. The mark did not
say which cycle, and any later one confirmed it.

**Fix:** The mark names the cycle's other owners and its time. Only those owners confirm it, and only with calls that began
before it.

**Test:** `tests/regressions/mount/test_false_deadlock.py`.
