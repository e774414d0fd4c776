# V6: an outage during the namespace repair blocks the healthy shards

**Found by:** an independent model-run review, by reading the code.

**How it showed:** After `meta recover` of shard 0, shard 1 lost its majority while the repair ran. On shard 2, a create
succeeded, but `link`, `unlink` and `rename` within one directory each still waited after 25 s. They succeed if the same
outage begins after the repair.

**Cause:** The repair freezes all shards, and only its last step ends the freeze. Its scans need every shard, and it
starts again only once all shards answer.

**Fix:** The leader of a frozen shard that has lost nothing cancels its own freeze if any shard is silent for 2 s. The repairer
cannot do that for it, since shard 0 may be the one that is down. Four changes make that safe:

- The repair verifies after each scan that all shards are still frozen.
- A frozen shard also refuses to change the link count of its inodes for a name on another shard.
- Locks of aborted transactions, and the rename lock, are released last.
- A shard that has missed an earlier repair stays frozen.

A shard now also stores that it has lost changes. The first freeze used to erase that fact, so a repair that started again
took no shard for outdated unless it was marked as rolled back.

**Test:** `tests/regressions/recovery/test_outage_during_repair.py`, for an outage of shard 1 and of shard 0.

**Caused by the fix:** Its thread crashed a node that had started on an empty `data_dir` and had no cluster map yet.
`tests/integration/test_metadata_recovery.py` showed that. The thread now waits for a map.

**Cost:** An outage of over 2 s restarts the repair's scans; before, one of 30 s did. Locked names wait until its end.
