# R40: a writer kept the scrub from cold data

**Found by.** An independent model-run test of the depots.

**Symptom.** 100 s of scrub did not reach a corrupt file on a depot of 27 MiB.

**Cause.** The pass followed one shard's new IDs. Its schedule also ignored the duration of a step and
the cost of small allocations.

**Fix.** A pass stops at the highest ID that a shard had when the pass reached it, and the schedule
counts both.

**Test.** `DiskStoreTest.ScrubPassEndsWhileALowerShardGainsAllocations`.

**Cost.** None (reasoned).
