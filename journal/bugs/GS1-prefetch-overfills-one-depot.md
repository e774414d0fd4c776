# GS1: a prefetch that fitted on the tier overfilled one depot, which then dropped all its copies

**Found by:** the gate, in the set-up of `test_copies_yield_their_space_to_promotion`, once.

**How it showed:** `prefetch --wait` of 192 MiB onto four depots of 64 MiB succeeded. Then `ssd-0` alone deleted over 215 allocations of 256 KiB, and a quarter of the copies were gone.

**Cause:** The planner keeps the orders that the cluster map does not show yet within the limit of the tier. The choice of a depot was random, among those that the
map showed below their limit. A prefetch that ends before the next report of the depots is thus 768 independent draws: a mean of 192 segments for each depot with a
standard deviation of 12, while a depot drops all copies at about 227. That gives about 1 run in 150 on an idle machine. On a loaded one the prefetch spans several reports, and
12 runs did not fail. So the cause is inferred from the log and the code, and reproduced only by the unit test.

**Fix:** `CopyPlacer` counts the segments that its shard has placed in the last 4 s and one renewal interval, each at its largest length and times the number of shards.
It skips the depots that these would fill. If that is all of them, the emptiest takes the segment, so the overestimate refuses nothing.

| 198 MiB on four depots, 8 runs each, on loaded cores | Emptiest depot | Fullest depot |
|---|--:|--:|
| Before | 46.5 MiB | 53.1 MiB |
| After | 48.8 MiB | 51.5 MiB |

**Rejected:** Always taking the emptiest depot would send all copies of a tier to one new depot.

**Test:** `CopiesTest.SegmentsThatTheMapDoesNotShowYetFillNoDepot`.

**Cost:** One hash lookup for each depot of the cache tier in a placement that already passed over them.
