# R30: one node at a new address stopped the file system

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** The node was given leaderships that no client could reach.

**Cause:** Raft learned addresses from envelopes, while clients use the map.

**Fix:** Raft uses the map's address too. The moved node takes no part, and logs why, until `meta add` has
updated the map.

**Test:** `tests/regressions/recovery/test_metadata_node_identity.py`.

**Attempts and cost:** Refusing to start was rejected, because another spelling of a working address must keep
working.

A majority could not change its addresses at first, because `meta add` needs a leader of shard 0. Believing the
nodes' own addresses lets a clone form a second majority (N29), and so would believing an outdated `meta_addresses`.
`exnode meta move` now records a new address on each stopped node, and the next leader commits it to the map
(`test_moved_majority.py`). The first attempt sent `add_meta_node`, which needs a session that metadata nodes lack.
Two nodes cannot exchange their addresses in one step.
