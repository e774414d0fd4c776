# NS2: a one-way partition marked a healthy depot as down

**Found by.** An independent, model-run test.

**Symptom.** If only a depot's packets to the leader of shard 0 are lost, its relay starts after 2.6 to 4.3 s. It became `down` in 9 of 19 partitions, and in 6 of 19 with
release cba6541.

**Cause (from reading).** The reply to a heartbeat that the node already held still arrives. `NodeLink::record_reply` then moves the deadline 3.3 s ahead, although the depot's
own call is unanswered.

**Fix.** A reply confirms only the requests that were sent no later than its own. While a later one is unconfirmed, the deadline stays 300 ms ahead. Keeping it short for as long as any call is outstanding was
rejected, as each lock wait would then probe three times a second.

**Test.** `tests/regressions/scale/test_depot_in_one_way_partition.py`: no depot became `down` in its 8 partitions.
