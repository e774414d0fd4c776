# XC5: append after loss (open)

**Found by:** an independent model-run test of the core.

**How it showed:** After a lost write, while an older handle is open, an asynchronous `RWF_APPEND` on a new handle leaves zeros in place of the lost bytes.

**Cause:** By reading: the kernel's size still includes the lost bytes, and the commit checks only for overlap.

**Fix:** None merged.

**Test:** `tests/regressions/mappings/test_append_after_loss.py`, an expected failure.
