# XC4: quota beside dead mount (open)

**Found by:** an independent model-run test of the core.

**How it showed:** Until a dead mount is evicted, removing an older file frees no space or quota.

**Cause:** The shard cannot tell whether the silent mount has the file open. This remains of K44.

**Fix:** None tried.

**Test:** `tests/regressions/data/test_quota_edges.py`, an expected failure.
