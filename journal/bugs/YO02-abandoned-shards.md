# YO2: abandoned shards kept their space

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** After a restore of a backup from before `meta shards`, `resume-reclamation --abandon-missing-shards`
freed nothing of the lost shards. `status` was `ok`, and a drained depot never reached 0 B.

**Cause:** Only its shard can release an allocation, and the flag merely skipped a refusal.

**Fix:** A depot's heartbeat lists the shards that it stores and the map lacks, and `status` warns of them. With the flag,
the command founds them again and accepts the rollbacks that the depots then report.

**Test:** `test_abandoned_shard_frees_its_space` in `tests/regressions/recovery/test_map_changes_after_restore.py`.

**Cost:** The cluster gets its earlier shard count back. Until then `fsck` does not count those allocations, and their
depots are not rebalanced.
