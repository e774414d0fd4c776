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

**Second fix:** No depot knew of a `mkdir` before its next renewal. A mount's change of a name, size or attribute, and
a command of `exnode`, now return only once each shard involved has it on all replicas, or a depot has synced that shard's
position. The cost (reasoned) is one query for each shard, and a depot sync whenever a follower has not answered by
then. While a replica and all depots are down, such calls wait.

An earlier attempt synced three depots after every change, of the first shard only, and went on after 0.4 s. It
filled the reserve of a full disk with journal blocks (V2), and made two tests with 40,000 files 11% slower.

**Third fix:** The change was still lost if the depots that had stored its position were down too. Each shard now has a fixed
set of witnesses, and an election waits for all of them (`journal/witnesses.md`). The tests are
`test_one_restored_node_loses_no_change_of_depot_outage`, `test_witnesses.py` and the simulation of old disks.

The first version read the rollback mark only from a store that a crash could leave without it, so two nodes then
waited for the third. Applying or accepting a mark now flushes the store (`test_crash_during_rollback.py`).
