# K24: false lock conflicts (open)

**Found by.** The project's own documents listed it.

**Symptom.** A stopped mount's delegation locks the whole file until eviction. A lock that ends by
`close` lasts one more round trip.

**Cause.** Only the holder of a delegation knows its locks. The kernel sends RELEASE after `close`
returns.

**Tried.** Nothing. Removing delegations would fix the first part, at one log commit for each lock call.

**Test.** `tests/regressions/names/test_lock_conflicts.py` shows the first part, expected to fail.
