# R31: a shard's majority stayed in one room

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** With nodes in three rooms, the loss of one stopped shards, and `status` had been `ok`.

**Cause:** Founding took neighbors of a list that wraps, and moves were planned only for replica counts.

**Fix:** Founding takes one node from each room first. From version 3, a replica moves whenever that lowers
its room's count, and `status` warns meanwhile.

**Test:** `tests/regressions/recovery/test_metadata_rooms.py`.

**Attempts and cost:** A room's only node now holds a replica of every shard, and an upgrade can start moves.
