# Cached copies kept a rebuild from finding space

**Found by.** An independent model-run test.

**Symptom.** With `ssd` prefetched to its limit, two of its five hosts died. 80 segments stayed degraded; without copies they were rebuilt in 13 s.

**Cause.** After a correlated outage, a rebuild that is not urgent leaves the absent fraction of the tier free on each depot. The survivors were 81% full: above that limit, but
below the fill at which copies were dropped.

**Fix.** The limit of copies falls by the same fraction, so they are gone before a rebuild lacks space.

**Test.** `CopiesLeaveTheSpaceThatARebuildNeedsAfterSeveralHostsAreLost` in `tests/unit/meta_work/copies_test.cpp`.
