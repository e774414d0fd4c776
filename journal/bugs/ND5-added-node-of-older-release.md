# ND5: `meta add` accepts a node of an older release

**Found by:** an independent, model-run test of the fixes for membership.

**How it showed:** A node with the program of cba6541 was added to a cluster at version 5, and aborted. A cluster of one node then had no leaders until the new node was upgraded.

**Cause:** The map assigns replicas to a node whatever format version its heartbeat reports, and the older program stops at the log entry that raises the version.

**Not fixed yet,** and it has no test.
