# TG7: cached copies kept a rule from moving a file to `ssd`

**Found by:** an independent, model-run test.

**How it showed:** The move was deferred for lack of room on a tier without files.

**Cause:** The admission of moves counted copies as used space.

**Fix:** It subtracts all shards' cached bytes, which each pass already fetches.

**Test:** `tests/regressions/tiering/test_promotion_beside_copies.py`.
