# ND1: a rebuild on an old copy cuts off a synced file

**Found by:** an independent, model-run test.

**How it showed:** In J8's case, with a migrator and an earlier file in the same open segment, the absent depot is lost after
1.5 lease periods. The rebuild then seals the segment at the old length, and the other copies are cut short without an alert.

**Cause:** `reserve_fragment` sealed a segment without asking `may_lack_commit`. The unknown commit's bytes then counted as dead, and a compaction
released the fragments. A depot's report of damage closed the segment in the same way.

**Fix:** Nothing closes such a segment. `reserve_fragment` refuses, which makes the shard rewrite the committed bytes into a new segment, while the
old fragments stay. From version 5, a report of damage to an open segment of an earlier epoch leaves the closing to the leader, under the same rule.

**Rejected:** Refusing the seal alone leaves committed bytes without a repair after every power loss that a depot does not survive. A closed segment
that keeps its tails needs a new state, which every release would have to respect.

**Cost:** The repair of such a segment writes all its copies, not one. The old segment keeps its space until the depot returns or is drained ([ND2](ND2-dead-segment-beside-lost-depot.md)).

**Test:** `tests/regressions/recovery/test_old_copy_beside_migrator.py`, and `test_rewrite_of_inherited_segment.py` for the repair. The report of damage has only a unit test, `InheritedSegmentTest`.
