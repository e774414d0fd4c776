# G2: a page fault without depots held other mounts' `fsync`

**Found by.** An independent model-run retest of the fixes for R10 to R20, K1 and K2, which caused it.

**Symptom.** An append elsewhere in the file waited 68 s.

**Cause.** The drop waited for the locked page, and the revocation had lost its timeout.

**Fix.** A drop passes a fill that has taken 250 ms, and the fill reads again. The delay doubles with each
repetition, so changes cannot starve it.

**Test.** `tests/regressions/mappings/test_blocked_drops.py`; `PageCacheTest`.

**Cost.** A thread switch for each drop (reasoned).
