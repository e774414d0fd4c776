# D4: a write that needed a hung disk failed late

**Found by.** An independent model-run test of the fixes.

**Symptom.** `EIO` came after 50 s, not 20 s.

**Cause.** Without an alternative, an append waited 30 s for a depot that was down before `write_timeout`
began.

**Fix.** It waits 5 s, as for a paused depot.

**Test.** `tests/regressions/data/test_hung_disk_write_timeout.py`.

**Cost.** None (reasoned).
