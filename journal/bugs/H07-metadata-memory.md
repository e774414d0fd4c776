# H7: a metadata node grows in the fault test

**Found by:** the fault test's check of memory, with seed 41002.

**How it showed:** Outside its write buffers, a node grew by 93 to 201 MiB an hour.

**Measured:** That seed again at cf461f4a, with the archiver, snapshots, segment swaps and the default `cache_size`. It ran for 36 minutes with 38 faults, on tmpfs and two busy cores, and passed.
jemalloc's profiler was on (`prof:true,lg_prof_sample:17`). In MiB, for the node that never restarted, as medians of six periods or from a profile at each one's end:

| Measure | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Resident without write buffers | 46 | 60 | 65 | 73 | 82 | 91 |
| `exnode_meta_block_cache_limit_bytes` | 9 | 38 | 56 | 66 | 74 | 78 |
| Cached blocks in the heap | 1 | 4 | 6 | 10 | 14 | 17 |
| The rest of the live heap, without write buffers | 31 | 33 | 31 | 33 | 33 | 35 |

**Result:** No object leaks. Besides the cached blocks, only the Raft log of the last minute grew, by 3 MiB, and it has a limit.

**Wrong guess:** That the cache explains all of it. Its limit rises faster than the process, but it was only a fifth full. About 25 of the 45 MiB lie outside the live heap, as 18 did
in [K52's run](K52-metadata-memory.md). Both runs had the profiler on, whose own tables are among those bytes, so neither shows whether that part levels.

**Change:** The limit is no measure of the cache, so `exnode_meta_block_cache_bytes` now gives its usage, and the fault test's table counts that among the buffers. The check itself is unchanged: it
would be no stricter without the cache, and the remainder is unexplained.
