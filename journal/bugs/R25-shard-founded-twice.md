# R25: an intact shard was founded again and destroyed

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** After a recovery of shard 0, `meta shards` before `meta add` founded an empty shard, which
merged with the old group. Accepting the rollback deleted the files.

**Cause:** The founder asked only the nodes of the rolled-back map. Both groups used the same terms, and a
replica's deletion compared only indexes.

**Fix:** No shard is founded while shard 0 is marked. Each founded group has a random ID, which messages and
deletions must match. `resume-reclamation` refuses while the namespace references a shard that the map lacks.

**Test:** `tests/regressions/recovery/test_lost_shard_adoption.py`.

**Attempts and cost:** `meta shards` for a new shard waits until the rollback is accepted. Giving a shard up
needs `--abandon-missing-shards`.
