# ND5: `meta add` accepts a node of an older release

**Found by:** an independent, model-run test of the fixes for membership.

**How it showed:** A node with the program of cba6541 was added to a cluster at version 5, and aborted. A cluster of one node then had no leaders until the new node was upgraded.

**Cause:** The map assigns replicas to a node whatever format version its heartbeat reports, and the older program stops at the log entry that raises the version.

**Fix:** Shard 0 refuses the heartbeat of a node whose program lacks the cluster's version, so that node counts as down. From version 5 an added node is down until
its first heartbeat, and a node that is down receives no replica.

**Rejected:** A check in `meta add` alone: the runbook starts the node after that command.

**Test:** `tests/regressions/recovery/test_added_node_of_older_release.py`.
