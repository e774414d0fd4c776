# GS3: a segment swap could move a snapshot's bytes to a policy that they no longer had

**Found by:** the shard simulation, with seed 2012, once other changes had shifted its schedule. The code is that of cba6541. It was not reproduced on a cluster.

**How it showed:** "I3: inode with policy 1 gained bytes of policy 3 by a segment swap".

**Cause:** A snapshot added a version inode to a segment between a leader's listing and its preparation, so that attempt ended. The next attempt listed the new inode, but its preparation
returned the earlier record, whose range of inodes lacked it. A rule then changed that inode's policy, which cancels only the swaps whose range contains it.

**Fix:** From format version 5, a preparation replaces an earlier one whose range is narrower.

**Wrong guess:** The bounded deletions of J50, which had just changed how snapshots get a file's extents.

**Test:** `SegmentSwapTest.RepeatedPreparationCoversFurtherInodes`.
