# TG2: `prefetch --wait` succeeded without a readable copy

**Found by:** an independent, model-run test.

**How it showed:** It exited with 0 and reported 0 bytes, while the copy's depot was down.

**Cause:** The planner counted a copy on a depot that is down as present.

**Fix:** A prefetch copies such ranges again, to a running depot.

**Test:** `tests/regressions/tiering/test_prefetch_wait.py`.
