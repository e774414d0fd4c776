# Reading around scattered misses

**Problem.** Each scattered 4 KiB read of a file on hard disks waited for a seek, although a few seeks cost as much as reading a small
file whole. 1,000 such reads of a 6 MiB file took 8.2 to 9.0 s on the throttled 10+4 tier, and 0.25 to 0.44 s on mirror.

| Option | Result |
|---|---|
| A fixed window around each miss | Rejected by reasoning: it multiplies the bytes of sparse reads, and a window that is worth a seek spans several depots |
| Fetch a region after a fixed number of misses | Rejected by reasoning: it would also amplify the reads of SSDs, whose misses are cheap |
| Fetch a region once its misses have waited as long as its transfer takes | Chosen: 0.12 to 0.14 s on 10+4, and 0.23 to 0.25 s on mirror |

These are three runs each, on 12 shared cores, with the depots on tmpfs and the default throttles. The coded tier is now faster than mirror,
because misses under 2 ms fetch no region. In a unit test, 100,000 uniform reads of a 512 MiB file fetch none.

**Mistake.** The first version changed nothing. It prefetched from the cached layout, which begins at the first miss and so lacked the
start of the region.

**What remains.** The record belongs to a handle, so a program that opens the file for each read gains nothing. Uniform reads of a file
of more than about 64 MiB rarely fetch a region, even if the whole file would fit in the cache.
