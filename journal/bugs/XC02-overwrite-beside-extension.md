# XC2: overwrite beside extension (open)

**Found by:** an independent model-run test of the core.

**How it showed:** At a quota, overwrites are dropped with `EDQUOT` together with an adjacent extension.

**Cause:** By reading: `write_back.cpp` merges adjacent ranges, and the commit refuses them together.

**Fix:** A split of refused batches was written, but is not merged.

**Test:** `tests/regressions/data/test_quota_edges.py`, an expected failure.
