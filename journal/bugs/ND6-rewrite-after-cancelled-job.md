# ND6: a repair lowered the protection that a cancelled job had left

**Found by:** reading the code, and then reproduced on a cluster.

**How it showed:** A job to a policy with one copy was cancelled before it had moved a file's three copies. One depot was lost, the segment could not be
rebuilt in place, and the file ended with one copy.

**Cause:** The rewrite of an unrepairable segment uses the policy of each file, which a job sets before it moves a byte.

**Fix:** A rewrite skips a segment that tolerates more failures than the file's policy. The compactor copies that one, in its own layout, after each failed repair.

**Rejected:** Skipping alone would leave the segment degraded for good. Sending every unrepairable segment to the compactor would be one path for both, but a
compaction fails as a whole at one unreadable range, and does not run while the shard is rolled back.

**Test:** `tests/regressions/recovery/test_rewrite_of_inherited_segment.py`.
