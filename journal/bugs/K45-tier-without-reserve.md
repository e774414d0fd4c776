# K45: the only tier stays full without its reserve (partly open)

**Found by.** The documents already admitted it.

**Symptom.** After `capacity` was lowered, truncating every file freed nothing.

**Cause.** Compaction must copy before it frees.

**Fix.** A compaction that has stalled, and finds no other tier, may exceed `capacity` within the free
space of the depots' file systems. It frees more than it takes.

**Still open.** File systems that another program has filled. No fix was tried. Depots would have to
punch dead ranges out of allocations, which fragment checksums and parity cover, or hold their reserve
in a file, which that program could take at its release.

**Test.** `tests/regressions/data/test_tier_without_reserve.py`.

**Cost.** Such a depot holds up to one fragment for each shard more for some seconds (reasoned).
