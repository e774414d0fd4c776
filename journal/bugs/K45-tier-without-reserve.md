# K45: the only tier stays full without its reserve (open)

**Found by.** The documents already admitted it.

**Symptom.** After `capacity` is lowered, truncating every file frees nothing.

**Cause.** Compaction must copy before it frees.

**Fix.** None was tried. Depots would have to punch dead ranges out of allocations, which fragment
checksums and parity cover.

**Test.** `tests/regressions/data/test_known_issues.py`.
