# R22: a leader transfer was taken for a rollback

**Found by:** an independent model-run test of the metadata service.

**How it showed:** After a planned restart, one mount gave `EIO` until it restarted, and the shard was marked
as rolled back.

**Cause:** A queued query took its snapshot after the node had applied its successor's first entry. The client
joined that index to the old epoch.

**Fix:** Queries check after the snapshot that the term has not ended, and leader calls check it before they
reply. So does the refusal of a diverged client.

**Test:** `tests/unit/meta_node/leader_change_test.cpp`.

**Attempts and cost:** The original test is a race: ten restarts, 80 s, did not show the bug on the old
program. The unit test blocks the queue instead. The cost is one atomic load for each query (reasoned).
