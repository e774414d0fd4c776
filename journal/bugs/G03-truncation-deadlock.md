# G3: concurrent truncations with dirty pages gave `EINTR`

**Found by.** An independent model-run retest of the fixes for R10 to R20, K1 and K2, which caused it.

**Symptom.** 5 of 8 rounds failed after 3 s. The first test had missed it: it never shortened the file, and
Python repeats the call.

**Cause.** The kernel writes no page back during a truncation, so each mount's drop waited for its own
truncation, which waited for the other's drop.

**Fix.** A blocked dirty page is locked and unmapped, so the drop divides its range and continues around it.
Past 128 blocked notifications of one file, the `EINTR` remains
([S6](S06-truncation-of-many-dirty-pages.md)).

**Test.** `tests/regressions/mappings/test_blocked_drops.py`.

**Cost.** At least 5 ms for each division (reasoned).
