# QH3: a shard that returned after the acceptance had uncounted names

**Found by:** a model-run review of the fix of QH2, as an untested lead. It was then reproduced on real processes.

**How it showed:** A file had a second name on a shard that a recovered map lacked. `resume-reclamation
--abandon-missing-shards` set its link count to 1, and then brought the shard back from its running replicas. After the
removal of one name, the other gave `ESTALE`.

**Causes:**

- The acceptance started a repair that took the missing names for lost.
- No repair followed the shard's return. The same held for `meta shards` after a plain acceptance.
- The flag founded only shards that had data on a depot. Names that led to any other kept giving `EIO`.

**Fix:**

- A shard with inodes freezes its links before it joins the map, which starts a repair.
- No repair lowers the link count of an inode that records a name on a missing shard, and such a name makes the plain command refuse.
- The flag raises the shard count before the acceptance, also for shards that only names reference. While shards are pending, a
  repair lowers no count, and another follows once they are in the map.

**Test:** `test_abandoned_shard_that_returns_keeps_its_links` and `test_shard_that_returns_after_acceptance_is_repaired` in
`tests/regressions/recovery/test_lost_shard_adoption.py`.

**Rejected by reasoning:** letting shard 0 request the repair when a shard joins. Shard 0 would then count as outdated, and a
lowered link count would make the repair remove a real name there.

**Cost:** One more repair for each shard that returns, and one after the founding of pending shards.
