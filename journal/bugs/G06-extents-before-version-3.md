# G6: a mapped array became a million extents before format version 3 (open)

**Found by.** An independent model-run retest of the fixes for R10 to R20, K1 and K2, which caused it.

**Symptom.** 4 MiB of 8-byte counters gave 1,048,576 extents.

**Cause.** Without conditional commits, only the changed bytes were written.

**Given up:** a page with over 8 runs of stores also wrote its gaps of under 8 bytes. That
[lost stores](S03-joined-gaps.md), and was undone. The extents cost time and metadata, but no byte is wrong.

**Test.** An expected failure in `tests/regressions/mappings/test_forgotten_page_copies.py`.
