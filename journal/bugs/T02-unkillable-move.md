# T2: a directory move cannot be killed while shard 0 is down

**Found by.** An independent model-run retest of the fixes for names, permissions and times.

**Symptom.** The move also blocked every other rename between directories on its mount.

**Cause.** Since R53, a sent rename waits for its outcome, and a healthy coordinator accepted this one.

**Fix.** If shard 0 has no leader, the mount waits for it, interruptibly, before it sends a directory
move.

**Test.** `tests/regressions/names/test_rename_lock_outage.py`.

**Cost.** Reasoned: none while shard 0 has a leader.
