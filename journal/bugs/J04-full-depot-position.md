# J4: a full depot counted for a position that it held only in memory

**Found by:** an independent, model-run test.

**How it showed:** The disks filled between an upload and its commit, and all lost power. An old copy of the metadata then
freed the synced bytes without an alert.

**Cause:** The mount counted a depot that answered `kNoSpace`.

**Fix:** It counts only success. A depot whose journal is full writes the position to the shard's slot in
`writer_position_slots`, which the shard's first append has allocated. It refuses while that slot holds an unconfirmed
position of another epoch.

**Cost:** 4 KiB of each depot for every 64 shards, and one sync when they are allocated. During an upgrade, a commit whose
depots are all full and run the older program fails.

**Test:** `tests/regressions/recovery/test_unrecorded_commit.py::test_old_copy_frees_no_synced_bytes`.
