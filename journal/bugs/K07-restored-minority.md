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

A mount now also syncs the shard's position on a depot before a change of a name, size or attribute returns
(`test_outdated_majority_loses_no_name_before_a_renewal`). Each such call costs one more round trip and journal
sync, and up to 0.4 s while three depots are silent (reasoned).

Still open: a change that no reporting client has seen. The running processes then have the same state as if it
had never happened. An expected failure shows a `mkdir` while no depot runs. The same holds until the next renewal
for administrators' commands, and for a transaction's other shards, whose positions the mount does not learn.
Making names wait for a depot, and returning those positions in the reply, were not tried.

The first version read the rollback mark only from a store that a crash could leave without it, so two nodes then
waited for the third. Applying or accepting a mark now flushes the store (`test_crash_during_rollback.py`).
