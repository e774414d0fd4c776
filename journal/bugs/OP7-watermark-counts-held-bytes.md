# OP7: with the archiver stopped, a watermark evicted far below `low`

**Found by:** an independent, model-run test.

**How it showed:** 19 of 41 files stayed where about 32 should.

**Cause:** The planner took held bytes for dead ones, and evicted that many more in each window, which added to them.

**Fix:** It subtracts the tier's held bytes. That costs one more query for each pair of shards and pass, only during an eviction.

**Test:** `tests/regressions/tiering/test_watermark_held_space.py`.
