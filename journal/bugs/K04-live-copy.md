# K04: a run on a copy of running metadata nodes freed saved bytes

**Found by:** the project's own earlier review, which listed it as a known limit. An independent model-run
test reproduced it.

**How it showed:** Health was `ok` on the copy, and a synced file gave `EIO` once the newer metadata was back.

**Cause:** No depot knew of a commit before its next renewal, so the copy equaled a power loss during the
commit.

**Fix:** After each commit the mount sends its position to three of the segment's depots, and acknowledges the
commit when one has synced it.

**Test:** `tests/regressions/recovery/test_live_metadata_copy.py`. On the old program it can pass, if a
renewal happens to follow the commit.

**Attempts and cost:** If all three fail or take 2 s, the commit is acknowledged anyway: it is durable, and
older depots lack the method. If every witness stays down for P/3, no rule can tell the restore from a power
loss, after which the orphan must be freed; the manual says to start all depots. The cost is one more round
trip and journal sync for each commit.

The median of a 4 KiB write and `fsync` was 2.45, 2.12 and 1.95 ms before, and 2.37, 2.12 and 2.24 ms after, in
alternating runs on tmpfs without a throttle. The 32-core machine had a load average of 150 to 240, which hides
the difference. On a real disk, expect one more sync's latency.
