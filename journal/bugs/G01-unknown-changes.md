# G1: a large mapping lost its stores after an unrelated write

**Found by.** An independent model-run retest of the fixes for R10 to R20, K1 and K2, which caused it.

**Symptom.** `msync` gave `EIO`, and 4 MiB of stores were gone.

**Cause.** A page without a copy needed the shard's list of changes, which older nodes lack, and which ends
after 4,096 commits.

**Fix.** A digest outlives each copy, and shows that the file still has the page's base. A failed page no
longer fails the others of its request. Digests cover about 110 GiB of mapped pages by default; further pages
still need the list.

**Test.** `tests/regressions/mappings/test_forgotten_page_copies.py`.

**Cost.** 9 bytes for each page, and a weighted sum of its bytes (reasoned).
