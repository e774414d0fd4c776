# NC3: a drain moved nothing while the rebuild of a lost room waited

**Found by:** an independent, model-run test.

**How it showed:** A depot with 24 MB stayed full, although its room had 39 MB available.

**Cause:** A segment with a deferred rebuild offered none of its draining or misplaced fragments, and placement applied the rebuild's limits to them.

**Fix:** Those fragments move under the limits of a migration, since they add nothing to the tier.

**Test:** `tests/regressions/data/test_drain_beside_deferred_rebuild.py`.
