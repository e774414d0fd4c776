# The cost of a migrated byte, and the sizes of cells and packs

Single runs of `bench.live_tiering` on otherwise idle 32-core virtual machines, unless stated.

## CPU and throughput

| Change | Gain by itself |
|---|---|
| Direct background I/O | 4.4 → 3.5 CPU-s/GB on disk |
| Huge pages for buffers (first tried with jemalloc's `thp:always`) | 780 → 1,224 MB/s and 4.7 → 4.2 CPU-s/GB on disk, on one host. The second run also had warmer memory |
| Prefetch the next block before each CRC | Cold data on one core: 4.1 → 17 GB/s with the SSE4.2 routine, 12.5 → 19 with AVX-512. End to end, on different hosts: 3.8 → 3.5 CPU-s/GB on disk, 7.2 → 6.4 on tmpfs |
| Two batches in flight instead of four | Not measured alone; it halves a stream's buffers |
| Orders of 64 MiB instead of 1/32 of the backlog | Throttled 6+3 tier: 79% → 86%, but the data set also doubled |

A profile on a host without AVX-512 put 28% of the CPU in CRC32C, ten times what the hot rate
predicts: it was the first code to touch each byte. Prefetching every second cache line gained nothing.
`thp:always` would put every depot's small allocations in huge pages, so a pool replaced it.

A tmpfs with huge pages gave 3,499 against 3,382 MB/s, so page allocation is not the limit there;
the copies are. Reaching 6.6 GB/s needs fewer of them, or a pipeline small enough for the caches.
[Memory passes](memory-passes.md) continues from here, and covers the size of appends. Shared memory between local processes would win the benchmark and help no real
cluster.

## Cell size

`kDefaultCellSize` was changed for each build. Large files, mirror → 6+3:

| Cell | MB/s | Share of `fio` in the same minute | CPU s/GB |
|---|--:|--:|--:|
| 64 KiB | 829 | 68% | 3.3 |
| **256 KiB** | 1,014 | 54% | 3.5 |
| 1 MiB | 664 | 65% | 3.8 |

The differences are within the disk's drift. 256 KiB stays: a 16 KiB file crosses a cell boundary a
quarter as often as with 64 KiB, and staging ends at 1.5 MiB, against 6 MiB with 1 MiB cells (reasoned).

Three alternating runs on 8 cores, with 1.5 GiB, agree:

| Cell | MB/s | CPU s/GB |
|---|---|---|
| 64 KiB | 674, 771, 608 | 3.9, 3.4, 4.3 |
| **256 KiB** | 877, 809, 826 | 3.7, 3.3, 3.7 |
| 1 MiB | 915, 655, 823 | 3.2, 4.2, 4.1 |

## Pack size

50,000 files of 16 KiB, with `kMaxRangeCount` changed: 10,176 files/s in packs of 128, and 16,340 in
**packs of up to 2,048**. Each pack costs nine files and their syncs. Three alternating runs with 30,000
files on 8 cores:

| Files in a pack, at most | Files a second | CPU s/GB |
|---|---|---|
| 128 | 20,130, 21,516, 20,892 | 13.5-16.9 |
| 512 | 32,621, 27,746, 40,664 | 7.7-11.4 |
| **2,048** | 32,209, 30,709, 38,573 | 8.7-10.8 |
| 8,192 | 30,667, 29,964, 30,584 | 10.2-10.4 |

The gain ends at 512 files, or 8 MiB. With this backlog the byte limit of an order probably ended the
two largest packs at about 1,000 files. 2,048 stays, because files of 4 KiB need that many to fill 8 MiB.

## Buffered against direct I/O

[Pacing](pacing.md) has this comparison under jobs and for streams. Without jobs, in three alternating
runs on 8 cores with 1.5 GiB, switched by the depots' `direct_io`:

| | MB/s | CPU s/GB |
|---|---|---|
| Buffered | 612, 676, 755 | 4.8, 4.3, 4.5 |
| **Direct** | 702, 873, 860 | 4.0, 4.1, 4.0 |

## Staging against direct coding

The commit "Code small writes directly instead of staging them" makes each small write a short stripe
in a segment of its own. 200 synced 4 KiB appends and 100 creates of 16 KiB a second under 6+3, for 8 s,
on the development machine at a load average near 180, so only the last column is firm:

| | Append p50 / p99, ms | Create p50 / p99, ms | Allocations afterwards |
|---|--:|--:|--:|
| **Staging**, two runs | 13.9 / 46, 6.3 / 33 | 22.0 / 50, 10.8 / 47 | 114, 120 |
| Direct coding | 15.7 / 57 | 26.6 / 77 | 9,824 |

The same commit on later code, on an otherwise idle 8-core virtual machine with one disk, 6+3, 4 KiB
writes in closed loops, three runs in alternation:

| | Append p50, ms | Append x16 p50, ms | Appends/s x16 | Small files/s x16 | Allocations afterwards |
|---|--:|--:|--:|--:|--:|
| **Staging** | 2.21, 1.83, 2.48 | 5.7, 6.0, 5.8 | 2,351, 2,397, 2,491 | 1,573, 1,365, 1,246 | 16 |
| Direct coding | 2.94, 5.00, 4.81 | 8.4, 13.2, 13.1 | 1,665, 1,067, 1,113 | 1,134, 1,100, 1,038 | 11,440 |

Staging halves the latency. Its cost is the later pass that codes the staged bytes in packs.

Below one cell, the three parities are as long as the data, so direct coding writes the same four
copies and saves no space. It adds a reservation and four files to every write.
