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

**Why no fix works within the free space.** Stored bytes are immutable and covered by checksums and parity, so a partly dead segment frees nothing until its live bytes are durable
elsewhere. With no free block on any tier, that needs space from before the fault, or the deletion of a fragment first, which lowers protection. Space from before the fault survives a
program that keeps writing only if it is never returned to the file system: each depot would keep a preallocated file of a whole fragment, up to 64 MiB, rename it to become the copy, and
refill it from the freed source. Allocation files would then be longer than their allocations and hold old bytes, which the recovery of tails and the scrub do not allow. That was not built.

**Test.** `tests/regressions/data/test_tier_without_reserve.py`.

**Cost.** Such a depot holds up to one fragment for each shard more for some seconds (reasoned).
