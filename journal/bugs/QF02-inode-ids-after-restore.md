# QF2: a restored shard repeated inode numbers after a burst of creates

**Found by:** an independent model-run retest of the second fix of [R54](R54-inode-number-collisions.md), which caused it.

**How it showed:** A shard created 2,500 files a second for 15 s, and was restored from an earlier copy. All 4,864 files that
were then created before any depot ran had the numbers of lost files. None had at 460 a second, or with the depots running.
No wrong byte was seen.

**Cause:** An election skips 64 IDs for each millisecond since the last one, and an inode now takes 64 IDs.

**Fix:** Before a shard's first create after a node's start, the node compares it with the positions that the depots reported when
they connected. Unless they confirm it, the command `skip_inode_ids` skips 2^34 to 2^35 inode IDs. A rollback mark jumps further
than before, so that it also passes such a skip of the lost history.

**Rejected by reasoning:** A clock that is 64 times faster would use up the IDs in about two years. Waiting for a depot would
stop `mkdir` on a cluster that restarts without one. A random jump at every election would replace the clock's certainty at low
rates with a probability.

**Test:** `tests/regressions/recovery/test_inode_ids_after_restore.py`.

**Cost:** Such a create is repeated once. Each skip uses 3 to 6 days of the 69 years for which the IDs last, and each mark 10.

**Limits (reasoned):** The skip covers 268 million creates ahead of the clock. If the lost history skipped from the same state,
the two ranges overlap with a probability of about 0.4% for each million creates. A restore that no depot can
detect (K4) skips nothing.
