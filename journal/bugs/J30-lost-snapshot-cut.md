# J30: a snapshot that a shard had lost stayed listed without a warning

**Found by:** an independent, model-run test.

**How it showed:** After the recovery of a lagging shard, the restore of a listed snapshot failed and `status` was silent.
Conversely, a snapshot that shard 0 had lost kept its space on the other shards and could not be deleted (NO3).

**Cause:** Nothing compared the catalog with the shards' snapshots.

**Fix:** From format version 5 the namespace repair does. It marks a snapshot that one of its shards lacks, and `status`
names it. Once no newer metadata can return, it raises the catalog's last ID, so that the shards delete what the catalog does
not list.

**Limit:** A snapshot from before version 5 does not record its number of shards, so its loss on the last shards is not
detected.

**Test:** `tests/regressions/recovery/test_forced_recovery.py::test_listed_snapshot_is_readable_or_marked` and
`test_root_shard_restore.py`.
