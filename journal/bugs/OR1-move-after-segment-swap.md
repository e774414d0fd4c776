# OR1: a planned move read out of bounds after a segment swap

**Found by.** Reading the code.

**Symptom.** None was seen on a cluster. In a unit test, the leader issued a move of a fragment that no longer existed.

**Cause.** Rebalancing plans moves up to 2 s ahead, and checked one again by its fragment's index. A segment swap keeps the segment's ID but replaces its fragments. After a swap from
6+3 to a mirror, indexes 3 to 8 lay beyond a vector of three, which the leader then read. The stale move itself was harmless, as its reservation fails.

**Fix.** `RebalancePlanner::take_move` asks `find_replaceable_fragment`, as the reservation does. `SpreadPlanner` keeps only segment IDs, and is not affected.

**Test.** `SwapBeforeMoveTest`.

**Cost.** None.
