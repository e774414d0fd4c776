# XC4: quota beside dead mount (open)

**Found by:** an independent model-run test of the core.

**How it showed:** Until a dead mount is evicted, removing an older file frees no space or quota.

**Cause:** The shard cannot tell whether the silent mount has the file open, and a paused mount keeps
its open files. This remains of K44.

**Failed attempt:** The leader kept a Bloom filter of the inodes that it had shown to each session, and deleted
the others without that session's report. That freed the quota in the plain case. It gave `EDQUOT` as before if the dead
mount had ever listed the directory, or if the shard's leader had changed since the mount's start. It was dropped: by
reasoning, a resumed mount could also open such a file between the decision and the deletion.

**Not tried:** Heartbeats that carry each mount's open inodes. Releasing only the quota, which would let a
paused mount's open files escape it.

**Test:** `tests/regressions/data/test_quota_edges.py`, an expected failure.
