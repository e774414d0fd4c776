# QR5: a policy that no eviction could help kept emptying the tier

**Found by:** an independent, model-run retest of [the fix of TG3](../placeable-space.md#a-wider-policy-that-no-rule-names), which had caused it.

**How it showed:** Files with an explicit policy of four copies filled the one small depot. For the next 10 minutes, the watermark evicted every file that others wrote to a tier that was 15% full.

**Cause:** The policy counted for the fill even after its writer had got `ENOSPC`.

**Fix:** A shard that ends the wait of such a writer removes the policy from the cluster map, and does not add it again for 10 minutes.

**Remains:** The eviction does not know which files are on the full depot. So the first attempt, and one more in each 10 minutes of such writes, can still move every evictable file.

**Test:** `test_fill_stops_counting_a_policy_that_no_eviction_helps` in `tests/regressions/tiering/test_watermark_below_high.py`.
