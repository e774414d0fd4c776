# ND3: a rename that waits for the witnesses blocks reads of its name

**Found by:** an independent, model-run test.

**How it showed:** While one node and all witnesses of a shard are down, a rename between shards blocks other mounts' `stat`
of the old name and listings of its directory.

**Cause:** Since the fix of J1, the coordinator waits for a confirmation while it holds the lock on the name.

**Not fixed:** No fix was built. The coordinator would have to abort the transaction, which it can only do before a hop may have
left. The wait is a smaller harm than half a rename. A second look found that an abort would not help either: the mount repeats the rename at once, and the new transaction
takes the same lock. The mount would have to wait for a witness before it starts, and the shard learns that all are down only from the wait itself.

**Test:** `tests/regressions/recovery/test_reads_beside_waiting_rename.py`. It is an expected failure.
