# TG6: a rule cooled files that were being read without a copy

**Found by:** an independent, model-run test.

**How it showed:** With 8 shards, 7 of 16 files got a copy.

**Cause:** A shard that had used its share of the cache's space allowed the remaining moves.

**Fix:** Those moves wait for the next pass, which follows early.

**Test:** `tests/regressions/tiering/test_cooling_share.py`.
