# XC3: mapped store at quota (open)

**Found by:** an independent model-run test of the core.

**How it showed:** At a quota, a mapped store over saved bytes gets `EDQUOT` if the rest of its page is a hole.

**Cause:** By reading: `write_back.cpp` commits the whole page.

**Fix:** See XC2.

**Test:** `tests/regressions/data/test_quota_edges.py`, an expected failure.
