# K52: a metadata node's memory grows in fault runs

**Found by:** the history check's memory table, and listed by a model-run review of the journal.

**How it showed:** Outside its write buffers, a metadata node grew by about 40 MiB in an hour.

**Cause:** RocksDB's block cache, not a leak. A run of 55 minutes at 5acece8, seed 8111, had jemalloc's profiler on
(`MALLOC_CONF=prof:true,lg_prof_sample:16,lg_prof_interval:30`). In MiB, for six periods of about 10 minutes:

| Measure | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Resident without write buffers, median | 59 | 69 | 76 | 86 | 94 | 105 |
| Live heap with write buffers, mean | 52.8 | 54.5 | 58.5 | 63.2 | 76.0 | 78.1 |
| Of that, cached blocks | 0.9 | 4.6 | 9.7 | 15.7 | 23.0 | 28.4 |
| The rest of the heap | 51.9 | 49.9 | 48.8 | 47.5 | 53.0 | 49.7 |

No other call site grew by over 2 MiB. The other 18 MiB of resident growth lay outside the live heap, and were not
attributed; `../memory-growth.md` found thread caches and partly used pages there.

The cache's limit is three times the uncompressed stores. After 48 minutes, 11.9 of their 13.5 MB were the rings of data
changes: 305,602 records, of the 1,048,576 that four shards can have. So the limit should level at about 130 MiB
(extrapolated), and never exceeds half of `cache_size`.

**Fix:** None, as both are bounded. `docs/memory.md` now names the ring.
