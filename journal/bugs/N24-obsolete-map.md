# N24: a returning node led shards with an obsolete map

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** It signed with a retired key, so reads gave `EIO`.

**Cause:** The stored map's addresses replaced `meta_addresses`, and all of them had been removed.

**Fix:** After 2 s without a leader of shard 0, every client uses `meta_addresses` again. A node that the map
lists as down is the last choice for a leader transfer.

**Test:** `tests/regressions/recovery/test_obsolete_map_on_node.py`.

**Attempts and cost:** Keeping both sets permanently was rejected, as two spellings of one address would
double the heartbeats.
