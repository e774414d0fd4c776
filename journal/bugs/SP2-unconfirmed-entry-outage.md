# SP2: one restored node left a shard without a leader

**Found by:** an independent, model-run test.

**How it showed:** A restored node and a lagging one rightly elected a leader without an unconfirmed atime update. When the
intact node returned, the shard stopped for good.

**Cause:** The intact node took the restored one's vote away, and refused the leader because it had recorded that entry as
committed.

**Fix:** Appends and the log carry the number of unconfirmed entries. A replica refuses a leader only for a confirmed entry.
Above that it saves itself, asks for a snapshot, and keeps its vote. It acknowledges only the confirmed entries until it has
compared the rest.

**Rejected:** Leaving the restored node its vote once it has caught up: the same count stops a restored majority. Judging by
the sync counts that only one node was restored: a restored node can pass its old count.

**Limit:** If the replica crashes while it installs a snapshot that is not beyond its commit index, its store may be of
either history, so it rejoins as a learner.

**Test:** `tests/regressions/recovery/test_restored_node_outage.py` and `UnconfirmedEntryTest`. The simulation of old disks
no longer accepts a diverged replica as a cause for an operator.
