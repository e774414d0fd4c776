# RC5: `prefetch --wait` failed although its copy was complete

**Found by:** an independent, model-run test.

**How it showed:** It blamed moving bytes when the tier got space just before the last attempt.

**Cause:** The first successful pass after failed ones counted as futile.

**Fix:** That pass is followed by another, which finds what is still missing.

**Test:** `tests/regressions/tiering/test_prefetch_false_failure.py`.
