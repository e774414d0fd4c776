# TG1: `prefetch --wait` hung while one `ssd` depot was down

**Found by:** an independent, model-run test.

**How it showed:** A prefetch that did not fit neither ended nor reported a cause.

**Cause:** Admission counted the absent depot's free space, and placement did not, so every order failed without ending its pass.

**Fix:** Admission requires space below the limit on a running depot.

**Test:** `tests/regressions/tiering/test_prefetch_wait.py`.
