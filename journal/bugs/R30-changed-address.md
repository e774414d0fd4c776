# R30: one node at a new address stopped the file system

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** The node was given leaderships that no client could reach.

**Cause:** Raft learned addresses from envelopes, while clients use the map.

**Fix:** Raft uses the map's address too. The moved node takes no part, and logs why, until `meta add` has
updated the map.

**Test:** `tests/regressions/recovery/test_metadata_node_identity.py`.

**Attempts and cost:** Refusing to start was rejected, because another spelling of a working address must keep
working. A majority cannot change its addresses at once.

That case is still open (`test_moved_majority.py`), because `meta add` needs a leader of shard 0. Believing the
nodes' own addresses is what the old program did, and lets a clone form a second majority (N29). A command that
changes the map of stopped nodes would solve it, and was not tried.
