# H1: `fsck` counts freed allocations as missing

**Found by:** the history check, once in 20 minutes with seed 4127, at a80e84e.

**How it showed:** An `fsck` that spanned a room's return reported one missing allocation. No process logged damage.

**Cause:** The fix of N26. `check_segments` fetches a page of segments, and then lists the silent depots again. A
segment that is freed meanwhile is absent from that listing, but still in the page. The test below shows this 3 of
3 times; that the history check met the same is inferred.

**Fix:** The page is fetched again after the repeated listings, so every page is newer than every listing.

**Test:** `tests/regressions/core/test_fsck_beside_deletions.py`.

**Cost:** At most one more request for each shard.
