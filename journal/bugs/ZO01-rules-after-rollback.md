# ZO1: rules stopped on intact shards after a rollback of shard 0

**Found by:** an independent model-run test of the runbooks.

**How it showed:** A recovery lost a `rules apply`. No rule or watermark then moved a file on the other shard,
while `status` said `ok`.

**Cause:** A shard refuses moves under a lower version of the rules than it has used, since a new leader may hold
an old map. The restored rules had such a version for good.

**Fix:** The command that follows each recovery or mark of shard 0 stores the rules again, under its own index.
Comparing map versions instead would need a new field in the logged moves.

**Test:** `tests/regressions/jobs/test_rules_after_rollback.py`.

**Cost:** The counts of moved files in `rules status` restart after a rollback.
