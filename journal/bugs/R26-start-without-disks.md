# R26: one start without their disks disqualified two intact disks

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** All three disks were current, but no shard elected a leader.

**Cause:** An empty node raised its sync count by 2^40, and peers kept one count for each node, so the real
disk looked rolled back.

**Fix:** Peers keep a count for each disk. A leader also no longer starts a demotion that cannot commit, which
took the vote in the same way.

**Test:** `tests/regressions/recovery/test_metadata_node_identity.py`. Also
`IntactDisksVoteAfterAStartWithoutThem` in the Raft simulation.

**Attempts and cost:** Announcing no count before the first entry was rejected: with five nodes, an empty node
receives entries of its other groups. Older programs still see one count for each node. The cost is about 30
bytes in each envelope (reasoned).
