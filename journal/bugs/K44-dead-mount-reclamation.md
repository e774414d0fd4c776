# K44: one dead mount delayed all deletion

**Found by.** The documents already admitted it. An independent model-run test of the servers reproduced
it.

**Symptom.** Files that were created after a mount died kept their space, without bound under failovers.

**Cause.** Deletion awaited a report from every mount, and each leader restarted the timers.

**Fix.** Leaders log a session's silence, and the last index that they showed it. Newer inodes need no
report from it. Its next reply waits until the log has withdrawn that record. Older inodes still wait for
the eviction, as opens are not logged and a paused mount keeps its open files.

**Failed attempt.** The first version compared a Raft index with inode IDs, whose indexes have an offset.
It deleted a paused mount's open files, which only the test of that case revealed.

**Test.** `tests/regressions/data/test_silent_mount_reclamation.py`.

**Cost.** A few log entries for each silence, one mutex acquisition for each query, and one commit of
latency for a mount that resumes (reasoned).
