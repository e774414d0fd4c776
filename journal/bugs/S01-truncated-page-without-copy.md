# S1: a truncation lost the stores of a page without a copy

**Found by.** An independent model-run retest of the fix for [G4](G04-forgotten-copy.md), which caused it.

**Symptom.** One process stored, touched 300 MiB, and truncated into the dirty page. `fsync` gave `EIO`.

**Cause.** The digest covered the removed tail, so no base could match it.

**Fix.** The file's bytes also count as the base if no other mount has changed the page below the end of the file.

**Test.** `tests/regressions/mappings/test_forgotten_page_copies.py`.

**Cost.** None (reasoned).
