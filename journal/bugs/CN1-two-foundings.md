# CN1: a removed founder kept serving its own group of a new shard

**Found by:** an independent, model-run test.

**How it showed:** `meta remove` of the founder during `meta shards` left two leaders. Mounts synced files to the one-replica
group of the removed node, and lost them when it left the map.

**Cause:** The planner dropped the founder without a deletion of its replica, and a leader served as soon as the map had the
shard's number.

**Fix:** From format version 5 the map stores the group's bootstrap ID. Only that group adds members, confirms or serves, and
a node deletes a replica of another founding unless it has inodes. A founder replaces a replica that a discarded group has
given it. The removal of any node of a new shard discards the founding, since the shard could otherwise appear with one
voter.

**Rejected:** Waiting for the founder to confirm its deletion: an operator removes a founder because it hangs.

**Regression:** At first no group added members before the founder had confirmed. A shard that a rolled-back map had lost, with all
its nodes, then never reached the founder, and did not return (`test_old_cluster_map_loses_no_replica_shard_or_depot`).

**Limit:** A group with a recovery rank is exempt from the comparison, because a restore from the archive gives it a new ID.
Shards that were added before version 5 have no ID in the map.

**Test:** `tests/regressions/recovery/test_removed_founder.py` and `ClusterMapTest.OnlyNamedFoundingCompletesNewShard`.
