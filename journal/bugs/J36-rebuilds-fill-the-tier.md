# J36: rebuilds during a room's outage can fill the tier (no fix without weaker protection)

**Found by:** a model-run review of [the design](../correlated-outages.md). No change was tried.

**Why no fix exists:** Only a rebuild of an endangered segment may take the space that users need, only as many fragments as end the danger, and it prefers depots that keep
that space. Take three copies in two equal rooms, at a fill f. One room's outage leaves half of the segments with one copy, and second copies raise the other room to 4f/3. From
f = 75%, the confirmed bytes alone need all of it. Each byte that a new write gets is then a byte of confirmed data that stays on one disk, and the promise to keep confirmed data comes first.
So this `ENOSPC` is not a refusal beside free space. Below that fill, writes succeed: `test_unplanned_room_outage_leaves_space_for_writes` has two thirds.

A declared maintenance suspends the rebuilds, and a watermark counts only the running depots' space and evicts.
