# L6: a new leader reported no misplaced fragments until its scan reached them

**Found by:** a lead from an independent model-run test of the operator's tools. It was confirmed on a real shard in a
unit test, not on separate processes.

**How it showed:** Two copies of a segment were on one host after a disk had moved. After a change of leader the shard
counted no misplaced segment, so `status` would say `ok`, and nothing repaired it.

**Cause:** Only the leader that saw the labels change suspected that depot. The next one relied on its scan of 2,560
segments a second, which takes an hour for 10 million.

**Fix:** From metadata version 3 on, the cluster map records that a depot has been relabelled. Each leader checks those
depots in its first round, before it reports any health.

**Test:** `NewLeaderChecksRelabeledDepotsBeforeItsScanReachesThem` in `tests/unit/meta_work/placement_repair_test.cpp`,
which failed before, and `MapRemembersThatADepotWasRelabeled` in `tests/unit/meta_node/depot_health_test.cpp`.

**Limit:** A change from before version 3 is still found only by the scan.

**Cost:** Reasoned: after each election, repair waits for one pass over the fragments of every depot that has ever
moved. The flag is never cleared, since that would need every shard's agreement.
