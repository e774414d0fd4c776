# R29: a duplicate node_id took the real node's vote

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** A 3 s start on a copied configuration stopped the file system.

**Cause:** Peers took any sender's address and sync count for that ID.

**Fix:** An envelope or heartbeat counts only with the certificate name that the map gives to the ID, and
answers go only to the map's address. See also R26.

**Test:** `tests/regressions/recovery/test_metadata_node_identity.py`. It uses both another name and the same
name.

**Attempts and cost:** A sender with a newer map is trusted to have checked itself, or a node with an old map
could never learn of a move. No measurable cost is expected.
