# N27: a version 1 backup locked out added depots

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** They were listed as up under other IDs, and served nothing.

**Cause:** Registration at version 1 ignores the stored ID.

**Fix:** The leader makes such a depot wait until the shard is at version 2.

**Test:** `tests/regressions/recovery/test_added_depots_after_restore.py`.

**Attempts and cost:** Those depots are unavailable until every metadata node runs the new program.
