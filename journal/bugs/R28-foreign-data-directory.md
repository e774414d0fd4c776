# R28: another cluster's data_dir took the intact nodes' votes

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** After 5 s of one node on a foreign backup, no shard had a leader again.

**Cause:** Raft envelopes named no cluster, so foreign sync counts counted as proof of a rollback.

**Fix:** Envelopes carry the cluster ID, and others are dropped. The foreign node exits once most of its peers
disagree with it.

**Test:** `tests/regressions/recovery/test_metadata_node_identity.py`.

**Attempts and cost:** A foreign node that runs an older program sends no ID, and is still believed. The cost
is one read of the cached map for each envelope (reasoned).
