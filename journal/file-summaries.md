# Small files: what limited the rate beside users

**Problem.** With [segment swaps and pages](segment-swap.md), a job moved 36,000 to 41,000 files a second beside users, and the limit
was unknown. Polling a job of 300,000 files (12 cores of a loaded machine) showed three:

| Phase | Observed | Cause |
|---|---|---|
| The first second | 5,000 files found | Beside users, a scan read four batches of entries a tick, and visited none until it had read all |
| The next six seconds | 45,000 files found a second | The share of apply time stayed at its minimum of 1/32, and a visit cost 2.5 µs |
| Each start | The migrators' rate began at its floor | `PaceController` allows twice the rate that was last used |

Without users, the same build ran at 267,000 to 279,000 a second there. The earlier benchmark's 94,000 was not reproduced.

## Options for the apply time

| Option | Why not, or why |
|---|---|
| Raise the minimum share | Measured below. It triples the rate, but the floor is what protects users on a small machine ([metadata-admission.md](metadata-admission.md)) |
| Smaller commands at a higher share | Not built. Each costs a log sync on three nodes, which users' commands then wait for |
| The leader decides for whole pages, under a replicated guard | Not built. Every write of an inode would also write the guard, and the checks of a single file would exist twice |
| **Summaries**: the leader sends the fields that it has read, and a replica uses them if it knows the record to be unchanged | Chosen. No stored format changes, the checks exist once, and a replica that does not know reads the record |

The risk is that replicas diverge, because one uses a summary and another the record. So the record is reduced to a summary too, and
the simulator's store answers `is_unchanged_since`, which puts both paths under its comparison of the replicas.

**Wrong guess.** I expected 0.35 µs a file, and measured 1.05 to 1.3. The first version looked each key up in the write buffer: a bucket, a
record and a version, each a cache miss, and 59% of a visit in a profile. A table of 4,096 log indexes by key hash replaced that.

The hints to mounts cost 0.6 µs each under the leader's mutex, so 1.2 ms for a command that ends 2,048 tasks. They now run on a worker,
64 at a time. That change, and running cold queries on a worker, were not measured alone.

## What each limit costs

One run on a 32-core AMD EPYC machine with 600,000 files, two windows of at least 8 s for each row, in this order. The build had summaries
with the slow lookup, and switches for the share and the rate. No bytes were verified. The ratios are those of the p99; with about 3,000
samples, their controls were 1.00 to 1.40.

| Share | Each migrator's rate | Files/s in each window | chmod | create | rename | stat |
|---|---|---|--:|--:|--:|--:|
| Controller | Controller | 28,671; 67,957 | 1.05 | 1.00 | 1.06 | 1.13 |
| 1/8 | Controller | 44,807; 109,521 | 1.29 | 1.22 | 1.40 | 1.27 |
| 1/8 | 1 GB/s | 168,238; 175,204 | 1.11 | 1.20 | 1.36 | 1.16 |
| 1/32 | 1 GB/s | 71,802; 61,371 | 1.09 | 1.10 | 1.24 | 0.99 |
| A rule by age, both controllers | | 71,939; 72,197 | 0.95 | 1.04 | 1.12 | 1.14 |
| Without users | | 251,280 | | | | |

So the summaries with the unthrottled scan raised the rate at 1/32 from about 40,000 to about 68,000. In the first window of the first two
rows, the migrators' rate stayed near its floor of 40 MB/s. The users had then run for only seconds, and their latency was still rising, which
may have outdated the controller's baseline. The benchmark now warms up first.

The leaders' apply time for each file was 1.2 µs for visits, 0.2 for ending tasks, 0.15 for segment swaps and 0.1 for the files that went
one by one.

With the table of log indexes, the benchmark gave 68,916 files a second for a job of 500,000 files, and 425,086 without users
([figures](../docs/performance-small-files.md)). So the table probably caused the gain from 251,000 without users, but gained nothing beside them, where the
migrators' rate is the likely limit now; that run did not record it. A rule by age had windows of 14,206 and 28,306 between ones of 68,344 and 75,669.
The half rule gave 6,279 on 100,000 files, against 7,801 and 10,462 on 150,000 before these changes. Whether that is a regression was not checked.

## Two suspected bugs

- A benchmark run had reached its limit of 130 s. No migration stalled in any later run. The benchmark creates only about 3,000 files a
  second, and `policy unset --recursive` walks the tree through the mount at under 10,000, so the other two runs needed 121 and 130 s.
- Reading 2,400 files had once taken two minutes with three depots dead. It was not reproduced: it took 2.4 to 9.1 s with the depots killed or
  paused, after one or two swaps, up to 45 s after the fault, at load averages of up to 200. `test_small_files.py` now has that scenario.

## Cold queries

A query first runs on its I/O thread with RocksDB limited to memory, and is repeated on a worker if that fails. The miss is an exception,
because handlers treat a missing record as a fact. RocksDB has had bugs in which such a read succeeds with an empty value (its issues 8453 and
12443), so an empty value counts as a miss. The price is a thread hop for a block that only the kernel's page cache holds.

[small-file-limits.md](small-file-limits.md) continues from here.
