# G6: a mapped array became a million extents before format version 3

**Found by.** An independent model-run retest of the fixes for R10 to R20, K1 and K2, which caused it.

**Symptom.** 4 MiB of 8-byte counters gave 1,048,576 extents.

**Cause.** Without conditional commits, only the changed bytes were written.

**Fix.** Until the cluster is at version 3, a page with over 8 runs of stores also writes its gaps of under 8
bytes.

**Test.** `tests/regressions/mappings/test_forgotten_page_copies.py`.

**Cost.** Until then, another mount's concurrent bytes in such a gap can be undone, as in K2 (reasoned).
