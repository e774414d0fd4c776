# Telling mounts of swaps and policy changes

**Problem.** On separate machines the jobs' p99 was 1.4 to 2 times idle's at every rate that I tried, and
with every kind of bottleneck. I had blamed links, cores and the job's first seconds in turn.

**How I knew.** The reads' p99 was 22, 28 and 27 ms in three runs whose median was 4.5 ms: five round trips,
too regular for a queue. When mounts began to report single requests, under 0.1% of commands and writes
were slow in a run whose appends were at 1.6x. So operations made more requests, not slower ones.

- The first read of a moved file tried each of three deleted copies in turn, fetched the layout, and read.
- The first write after the job's stamp was uploaded, refused, and uploaded again.

With 1,024 open files, each case is 4 to 8% of a run's samples. A lower rate only dilutes that.

## Options

| Option | Round trips of the first read | Outcome |
|---|--:|---|
| Revoke the lease | 2 or 3 | Rejected: each swap would wait for every reader, a paused one too |
| Fetch the layout after the first missing copy | 3 | Not built. It would also discard a layout whenever one fragment is really lost |
| Fetch beside the read when the layout is old | 2 | Not built. A query for each read of a cool file |
| Broadcast moved segments | 1 | Not built. Each mount would search its cache for all of the site's moves |
| **Hints to the holders of the file's lease** | 1 | Chosen. Two hash lookups for each swapped file |

## Result

27 separate two-core machines, nothing capped, each migrator held at 20 MB/s, 3 GB, one run each, about
1,400 to 2,000 samples in the smallest class. Ratios to the slower idle reference:

| | MB/s | Read | Rewrite | Append | Read p99, ms |
|---|--:|--:|--:|--:|--:|
| Without hints | 150 | 1.20 (2.06 to the source) | 1.37 | 1.59 | 20.5 |
| With hints | 151 | 1.11 (1.23) | 1.13 | 1.01 | 16.0 |
| Without, at the link pacer's rate, 8 GB | 274 | 1.80 | 1.85 | 1.87 | 28.2 |
| With | 266 | 1.56 | 1.08 | 1.12 | 15.2 |

A file that was not used for a minute has no lease, gets no hint, and still pays once.
