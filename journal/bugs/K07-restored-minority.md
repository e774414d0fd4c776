# K07: one restored node voted away a saved write

**Found by:** the project's own earlier review, which listed it as a known limit. An independent model-run
test reproduced it.

**How it showed:** With one node restored, one lagging and the intact one 2 s late, a saved append was gone.

**Cause:** After 1.5 s, a majority without objection sufficed. The node's last, unannounced sync was invisible
even to peers that answered.

**Fix:** A vote also requires the candidate to reach the logs of the voters that answered and, while one is
absent, what depots, mounts and migrators have seen. With K4, a depot has seen each saved write. Such an
election jumps to a random term, so that a loss does not also leave replicas with different entries under one
term.

**Test:** `tests/regressions/recovery/test_outdated_majority.py`. Also `RolledBackLeaderTest` in the Raft
simulation.

**Attempts and cost:** Waiting for every voter was rejected, because a majority could not restart without a
dead node. A second Raft sync would not help: it stores the evidence on the absent node. The cost: a majority
that restarts alone needs a running depot or mount, and waits up to 3 s for the other depots.

Still open: a change that no reporting client has seen, such as a `mkdir` in the last second before everything
stops. The running processes then have the same state as if it had never happened. An expected failure shows
this. Syncing a position on a depot after every namespace operation would narrow it further, and was not
tried.

The first version read the rollback mark only from a store that a crash could leave without it, so two nodes then
waited for the third. Applying or accepting a mark now flushes the store (`test_crash_during_rollback.py`).
