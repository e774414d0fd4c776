# RC3: `snapshot create` failed during a transfer of leadership

**Found by:** an independent, model-run test.

**How it showed:** A planned restart of shard 0's leader made it exit with `group 0 is transferring leadership`.

**Cause:** The coordinator made another attempt only after `kConflict`.

**Fix:** It also does after `kBusy` and `kNotLeader`. If the term ends meanwhile, the client repeats the call at the next
leader.

**Test:** `tests/regressions/retention/test_snapshot_during_leader_transfer.py`.
