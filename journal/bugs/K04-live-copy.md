# K04: a run on a copy of running metadata nodes freed saved bytes

**Found by:** the project's own earlier review, which listed it as a known limit. An independent model-run
test reproduced it.

**How it showed:** Health was `ok` on the copy, and a synced file gave `EIO` once the newer metadata was back.

**Cause:** No depot knew of a commit before its next renewal, so the copy equaled a power loss during the
commit.

**Fix:** After each commit the mount sends its position to the depots of the commit's segments. It acknowledges
the commit once `data_count` depots of each have synced it. So whichever depots start with the copy, either one of
them reports the rollback, or the fragments that they free leave the segment readable.

**Test:** `tests/regressions/recovery/test_live_metadata_copy.py`. On the old program it can pass, if a
renewal happens to follow the commit.

**Attempts and cost:** The first version waited for one of three depots, and went on if all failed. With those three
late at the restore, the other six of a 6+3 segment freed their fragments, and so did depots that had crashed between
the upload and the commit. Now such an `fsync` waits, and fails with `EIO` after `write_timeout`, although its bytes
are committed. A depot with an older program lacks the method, and counts as a witness. The cost is one more round
trip and journal sync for each commit, on all of its depots.

These figures are of the first version. The median of a 4 KiB write and `fsync` was 2.45, 2.12 and 1.95 ms before, and 2.37, 2.12 and 2.24 ms after, in
alternating runs on tmpfs without a throttle. The 32-core machine had a load average of 150 to 240, which hides
the difference. On a real disk, expect one more sync's latency.
