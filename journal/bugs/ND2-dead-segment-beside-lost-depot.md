# ND2: a dead segment stays beside a lost depot

**Found by:** an independent, model-run test.

**How it showed:** After a power loss that one depot does not survive, a dead mount's open segment keeps its space although
its file was truncated.

**Cause:** The fix of J8 keeps the reservation open until that depot is back, replaced or drained.

**Not fixed:** The shard cannot tell this from J8's case, in which the segment holds a synced file. Keeping a few segments is the
smaller harm. Comparing the surviving fragments' lengths with the committed one was considered, and is unsound: one file's commit can make another file's bytes
durable, so a lost commit need not lengthen the segment. Since the fix of [ND1](ND1-rebuild-seals-old-copy.md), a segment with live bytes stays too, after they are rewritten.

**Test:** `tests/regressions/recovery/test_reservation_beside_lost_depot.py`. It is an expected failure.
