# XC4: quota beside dead mount (open)

**Found by:** an independent model-run test of the core.

**How it showed:** Until a dead mount is evicted, removing an older file frees no space or quota.

**Cause:** The shard cannot tell whether the silent mount has the file open, and a paused mount keeps
its open files. This remains of K44.

**Fix:** None tried. Heartbeats would have to carry each mount's open inodes, and the leader to add
those that it has shown since; a new leader would know neither. Releasing only the quota would let a
paused mount's open files escape it.

**Test:** `tests/regressions/data/test_quota_edges.py`, an expected failure.
