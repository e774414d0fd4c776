# R53: a killed process's rename applies later

**Found by.** An independent model-run test of the metadata core.

**Symptom.** With the coordinator's disk frozen, a rename was killed. Ten seconds later it replaced a
file that had been synced since.

**Cause.** An abandoned command was fenced only on its own shard and against its own mount, and a fence
aborts no transaction.

**Fix.** Once a rename, removal, truncation or attribute change may have reached the shard, no signal or
timeout ends it: the mount waits for the outcome. If the outcome stays unknown, as after an eviction or
for a killed create, `PendingEntries` makes that mount's later calls on those names wait for it.

**Failed attempt.** Blocking only the same mount left other mounts exposed. Adding a wait of 15 s
covered a failover, but another mount's file was still replaced after a longer outage.

The case of a stopped, revoked or evicted mount is [T5](T05-stopped-mount.md). [RM5](RM05-late-inode-change.md) lists what remains.

**Test.** `tests/regressions/names/test_interrupted_rename.py`, `test_abandoned_rename.py` beside it,
and `tests/unit/meta_namespace/abandoned_command_test.cpp`.

**Cost.** Availability: such a call that was sent as an outage began cannot be killed until the shard
answers or the mount stops. Later calls block in a lookup or before they are sent, and can be killed.
