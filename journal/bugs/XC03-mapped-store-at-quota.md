# XC3: mapped store at quota

**Found by:** an independent model-run test of the core.

**How it showed:** At a quota, a mapped store over saved bytes got `EDQUOT` if the rest of its page was
a hole.

**Cause:** The mount commits whole pages.

**Fix:** After `EDQUOT`, it omits the page's holes, and reports a loss only for those that a store has
changed; see R48.

**Test:** `tests/regressions/data/test_quota_edges.py`.
