# S6: concurrent truncations of many dirty pages can give `EINTR` (open)

**Found by.** An independent model-run retest of the fix for [G3](G03-truncation-deadlock.md).

**Symptom.** With 8 MiB dirty on each of two mounts, about 2 of 81 rounds failed after 3 s, without a signal.

**Cause.** That fix passes at most 128 blocked notifications of a file, since each keeps a thread.

**Attempt.** None beyond that fix. The truncation has taken effect, and can be repeated.

**Test.** An expected failure in `tests/regressions/mappings/test_blocked_drops.py`.
