# TG3: a watermark never started if the tier's free space could not be written

**Found by:** an independent, model-run test.

**How it showed:** With a room or a nearly empty host down, writes gave `ENOSPC` at a fill of 80%, beside evictable files.

**Cause:** The fill counted free bytes that no segment could take.

**Fix:** The fill is the higher of the tier's sum and that of its placeable space ([design](../placeable-space.md)). Watermarks, waiting writers and
the admission of rules' moves use it. A policy that no rule names counts once a write has found no space for it.

**Test:** `tests/regressions/tiering/test_watermark_below_high.py`.
