# Segments stayed in one room if the other was fuller

**Found by.** `test_unplanned_room_outage_leaves_space_for_writes`, which failed in CI, and then in 5 of 28 repeats.

**Symptom.** After room b had returned, two to four segments had all three copies there, and were not moved within 60 s. Room a was 90% full and room b 45%.

**Cause.** While b's depots returned, some repairs found no target and rewrote their segments instead. Placement skips depots in proportion to their
lack of space, so it chose room b three times. The spread scan then refused every target that was 10 percentage points fuller than the source.
Rebalancing stops at 85% of a depot's share, so that difference can last. Any new write could be placed in the same way.

Reading the scan showed another gap. It ignored segments that were reserved during the outage and still empty, and would have found them an hour later.

**Fix.** If the rooms' sizes allow every segment to be spread, placement first limits each room to the parity count, and the scan ignores the difference.
Open segments keep the scan repeating.

**Test.** `UsesBothRoomsAlthoughOneIsFullerOrPartlyExcluded`, `SpreadsSegmentsIntoAFullerRoom` and `SpreadsASegmentThatWasReservedDuringTheOutageAndWrittenLater`.

**Cost.** Reasoned: an emptier room now gets at most two of a new mirror's three copies, so new writes even out two rooms more slowly.
