# J37: `mkdir` waited for a shard that had just failed

**Found by:** reading the fix of R63.

**How it showed:** Two of shard 0's voters were paused. The next `mkdir` in a directory of shard 1 whose turn fell on shard 0 waited until they resumed, with its name locked.

**Cause:** The mount notices an outage up to some seconds late, and a transaction could not end without each of its shards.

| Option | Outcome |
|---|---|
| A query to the chosen shard first | Rejected on paper. A leader answers under its lease after its followers have failed, and a loop of `mkdir` is nearly always in a call when the shard fails |
| The coordinator creates the directory itself after a timeout | Rejected on paper. The command's intent has ended by then |
| **The coordinator refuses the call, and later removes the inode** | Chosen |

**Fix:** Once the first hop has failed and 2 s have passed, `abandon_mkdir` unlocks the name and answers `kOutdatedPermissions`, which every mount repeats. A current mount then uses the parent's shard.
The hop may have created the inode, so the transaction continues, and ends as a late mkdir does. An older mount repeats the same choice, so only the first 1,024 slots can be abandoned.

**Tests:** `test_mkdir_leaves_shard_that_has_just_failed` in `tests/regressions/names/test_mkdir_during_outage.py`, and `cross_shard_test.cpp`. Its first form also paused the leader of shard 1, whose
failover gave the mount time to notice, and so passed without the fix. A snapshot test's slow transaction is now a rename, and two model tests allow for the refusal.

**Cost:** A new command in format version 5. Such a `mkdir` takes about 3 s. Its discarded inode counts toward quotas until it is deleted.
