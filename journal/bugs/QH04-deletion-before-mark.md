# QH4: a recovered map deleted replicas before its rollback was marked

**Found by:** one failure of `test_old_cluster_map_loses_no_replica_shard_or_depot`, during the work on QF2.

**How it showed:** Three shards moved back to the nodes of the old map, and their other replicas were deleted, before the
first depot had reported the rollback. No change was lost, as each group's leader had all entries.

**Cause:** A deletion checked only for the mark, which needs a depot's renewal.

**Fix:** It also waits until a depot has renewed with shard 0 on the node that leads it.

**Test:** `test_recovered_map_deletes_no_replica_before_a_depot_renews` in `tests/regressions/recovery/test_lost_shard_adoption.py`.

**Cost:** While no depot runs, a replica that has moved can keep its disk space.
