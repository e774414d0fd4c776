# CN4: a removed node left the map while it led shard 0

**Found by:** an independent, model-run test.

**How it showed:** `meta remove` of a node that had just been added made every call hang, although no process had failed.

**Cause:** The planner cancelled the move and dropped the node in one command. It was a voter and the leader, and no client
kept its address.

**Fix:** The node stays in `cancelled_nodes`, and so in the map, until the shard's leader confirms that it is no member. The
leader keeps it as a voter while the shard would otherwise have too few. Each change of members first reads the current map,
and a leader that the map lacks hands over to a node that it has.

**Rejected:** A reverse move. It blocks the replacement of a dead leaving node, and leaves two voters if that node had
already been removed from the group.

**Cost:** One query of shard 0 for each change of members. `meta remove` of a joining node waits for that shard's leader.

**Test:** `tests/regressions/recovery/test_removed_joining_leader.py` and
`ClusterMapTest.RemovedJoiningNodeStaysUntilItsGroupConfirms`.
