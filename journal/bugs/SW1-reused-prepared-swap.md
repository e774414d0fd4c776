# SW1: a segment swap ignored a change of a version inode's policy

**Found by:** the shard simulation, with seed 2012 of `KeepsInvariantsWhileSegmentsOfSnapshotsAreSwapped`, after other changes had shifted its schedule. Release cba6541 has the same code.

**How it showed:** A snapshot's bytes were re-encoded under another policy than their version inode had (I3). They stayed readable.

**Cause:** A deletion passed extents of the segment to a new version inode, between the planner's listing and its preparation. The validation rejected the segment, but the prepared swap stayed, with the old range of
inodes. A later attempt got that record back, since it had the same policy. A change of policy outside its range did not cancel it.

**Fix:** The planner rejects a prepared swap whose range lacks one of its inodes, so those files migrate one by one. That changes no command, and so also holds at format version 4.

**Rejected:** cc5c53aa let the command replace a narrower record. That keeps the segment swap, but needs format version 5.

**Wrong guess:** That the trims of [J50](J50-unbounded-commands.md) had caused it. The simulation's files are too small for one.

**Test:** `SegmentSwapTest.EarlierPreparationOfFewerInodesIsNotUsed`. The seed's log is the same with the fix, up to the faulty swap. It was not reproduced on a cluster.
