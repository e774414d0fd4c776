# NS1: a one-way partition delayed the relay

**Found by.** An independent, model-run test of the fix of [SC1](SC1-shared-append.md), which caused it.

**Symptom.** If only a mount's packets to a metadata node were lost, a peer relayed after up to 1.9 s instead of 0.8.

**Cause.** `tcpi_last_ack_recv` also advances with the node's own packets, which acknowledge nothing new. The mount took the node for merely slow.

**Fix.** A connection that is retransmitting reports no acknowledgment.

**Test.** `tests/regressions/scale/test_relay_after_one_way_partition.py`.
