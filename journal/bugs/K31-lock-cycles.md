# K31: lock cycles across shards hung

**Found by.** The project's own documents listed it.

**Symptom.** A cycle across shards, or of over 64 owners, gave no `EDEADLK`.

**Cause.** Each leader searched only its own waits, and an owner has another session on each shard.

**Fix.** A call that has waited for 0.5 s reports its blockers and its mount's sessions to shard 0, without waiting
for the reply, so that shard's outage delays no lock. Shard 0 follows the blockers. Reports are of different times,
so it fails the newest call only after every call of the cycle has reported twice more.

**Wrong guess (RC2).** The first version reported only the first blocker, as Linux follows only one. An independent
model-run retest showed that an idle reader then hid a cycle, which the search on one shard finds.

**Rejected.** Probes from leader to leader would need the same identity of owners, and messages between all shards.

**Test.** `tests/regressions/names/test_lock_conflicts.py`: rings of 2, 5 and 70 owners on two mounts, a cycle behind
a reader, and a chain that is no cycle.

**Cost.** Two queries every 0.8 s for each blocked call. Such a cycle lasts about 3 s.
Waiters are still not served in order, which POSIX does not ask for.
