# ND2: a dead segment stays beside a lost depot

**Found by:** an independent, model-run test.

**How it showed:** After a power loss that one depot does not survive, a dead mount's open segment keeps its space although
its file was truncated.

**Cause:** The fix of J8 keeps the reservation open until that depot is back, replaced or drained.

**Not fixed:** The shard cannot tell this from J8's case, in which the segment holds a synced file. Keeping a few segments is the
smaller harm. Comparing the surviving fragments' lengths with the committed one was considered, and is unsound: one file's commit can make another file's bytes
durable, so a lost commit need not lengthen the segment. Since the fix of [ND1](ND1-rebuild-seals-old-copy.md), a segment with live bytes stays too, after they are rewritten.

**Why no rule of the shard can fix it:** Take two runs. In both, a writer appends the same bytes to the three copies of an open segment, and then everything loses power and depot A never returns.

| Run | Before the power loss | Afterwards | Required |
|---|---|---|---|
| ND2 | The writer has not committed those bytes | The metadata starts on its own disks | Free them |
| J8 | It has committed them, and only A has stored the position | The metadata starts on a copy from before that commit | Keep them |

Every process that runs afterwards has the same disk in both runs, so it decides the same. Only two things can separate them:

- `fsync` waits until *all* depots of the segment have the position, not `data_count`. One slow or dead depot would then stall every commit to its segments, which the quorum exists to avoid.
- Each segment counts the bytes that were ever referenced, and the shard closes it if no survivor holds more. That passes this test. It fails as soon as the writer
  has uploaded one byte beyond its last commit, which a writer that dies usually has, so it was not built.

The depot's replacement or drain is the missing information, and it ends the wait.

**Test:** `tests/regressions/recovery/test_reservation_beside_lost_depot.py`. It is an expected failure.
