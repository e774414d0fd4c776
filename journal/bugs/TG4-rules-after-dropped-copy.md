# TG4: rules took an unexpired record for a copy

**Found by:** an independent, model-run test.

**How it showed:** A rewritten file left `ssd` without a copy while it was being read, and `cache_for` never made one again.

**Cause:** The rules read only the `CachedFile` record, which outlives the copy.

**Fix:** They check the file's extents. A move waits for one prefetch only, since none would complete a file that is being written.

**Test:** `tests/regressions/tiering/test_rule_copies.py`.
