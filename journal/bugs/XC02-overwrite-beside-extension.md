# XC2: overwrite beside extension

**Found by:** an independent model-run test of the core.

**How it showed:** At a quota, overwrites were dropped with `EDQUOT` together with an adjacent
extension.

**Cause:** A batch merged adjacent writes into one range, which was refused whole.

**Fix:** A batch records the range of each write; see R48.

**Test:** `tests/regressions/data/test_quota_edges.py`.
