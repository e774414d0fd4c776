# K45: the only tier stays full without its reserve (partly open)

**Found by.** The documents already admitted it.

**Symptom.** After `capacity` was lowered, truncating every file freed nothing.

**Cause.** Compaction must copy before it frees.

**Fix.** A compaction that has stalled, and finds no other tier, may exceed `capacity` within the free
space of the depots' file systems. It frees more than it takes.

**Still open.** File systems that another program has filled. No change of the program was tried for them, as two
trials by script failed.

**Trial.** A script held 2 MiB on each depot's disk in a file, and removed it after the truncations. If the other
program had stopped, compaction took the tier from 94 to 23 MiB in 30 s. If it kept appending, it took that
space, and the tier stayed at 94 MiB. So a reserve in a file would cure only the first case; it was not built.

**Second trial.** A script punched the dead blocks, 70 MiB, out of the depots' files. If the other program had stopped,
the tier fell to 26 MiB and was healthy. If it took that space, writes still failed, and the depots marked all 189 allocations
damaged, so `fsck` counted every segment as lost. Checksums and parity cover dead bytes, so this needs a new format.

**Test.** `tests/regressions/data/test_tier_without_reserve.py`.

**Cost.** Such a depot holds up to one fragment for each shard more for some seconds (reasoned).
