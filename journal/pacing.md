# Pacing background I/O

A [rate](device-rate.md) has since replaced the adaptive window.

**Problem.** The baseline saturated the disk: jobs' p99 was 77 to 129 times idle, with stalls of
seconds. All figures are single runs of `bench.live_tiering --mebibytes 2048` on otherwise idle 32-core
virtual machines, unless stated. The rule of three alternating runs was not met, and hosts differed.

## What the device does

`fio` on the loaded development machine: 1,000 synced 4 KiB writes a second beside direct writers.

| Background | Its MB/s | Sync p50 / p99, ms |
|---|--:|--:|
| None | | 0.42 / 1.48 |
| 1 × 128 KiB in flight | 513 | 0.44 / 0.99 |
| 1 × 512 KiB | 1,141 | 0.66 / 1.99 |
| 2 × 256 KiB | 1,042 | 0.92 / 3.29 |
| 4 × 1 MiB | 1,869 | 5.1 / 12.0 |
| 16 × 1 MiB | 1,942 | 21.4 / 47.5 |

Latency follows the bytes in flight at the device, and one large piece beats two small ones. Freeing
blocks costs 0.26 ms a MiB in discards, so unlinking a 64 MiB fragment blocked for 17 ms.

## Where to pace

The first plan was a controller in each migrator, fed by load reports in the depots' replies. It was
not built: a migrator cannot keep one 256 KiB piece in flight across the network, and it sees neither
deletion nor scrub. The reports were removed. I/O priority classes order a queue but do not bound what
is in flight (reasoned). So depots pace at the device, and share their state where they share one.

## Steps

| Design | MB/s | Worst p99 against idle |
|---|--:|--:|
| Fixed window of 2 MiB (with huge pages) | 359 | 3.52 |
| Fixed window of 512 KiB | 223 | 2.45 |
| Fixed window of 128 KiB | 118 | 2.20 |
| Adaptive window | 104 | 1.93 |
| Pieces wait for foreground requests and log writes; fixed 1 MiB | 202 | 1.89 |
| The same, fixed 384 KiB | 158 | 1.53 |
| **The same, adaptive** | 217 | 1.51 |

`fio` suggested that pieces of 128 KiB would be harmless. That was wrong. A block trace showed that a
job's `fsync` is a data write, an inode write and a flush on the depots, then the same on the metadata
nodes. Each takes 0.05 ms and waited for a piece of 0.13 ms. Starting pieces only between foreground
requests, together with huge pages, doubled the rate at a lower p99.

A last series, on one host with 1 GiB, compares fixed rates (of device bytes) with the feedback. The
fast runs last 2 s, so their p99 is close to a maximum.

| Pacing | MB/s | Worst p99 | Longest stall, ms |
|---|--:|--:|--:|
| None (`baseline`) | 889 | 50.7 | 423 |
| Fixed 1,500 MB/s | 507 | 3.37 | 31 |
| Fixed 600 MB/s | 172 | 3.27 | 54 |
| Adaptive, 400% | 581 | 4.14 | 32 |
| Adaptive, 25%, with a depot killed and rebuilt | 105 | 1.52 | 61 |

Lowering a fixed rate hardly helps: its requests are as large, and as badly timed. At high rates the
two are alike.

The adaptive window is the default because it matched the best fixed one without tuning, and lifts the
limit on an idle cluster. The fixed window and the fixed rate remain as switches.

## Buffered against direct I/O

[Earlier](depot-storage.md), direct I/O lost, with one stream for each depot. Under migration it wins,
on one host, with `background_direct_io = false` as the other side:

| | Idle MB/s | CPU s/GB | Live MB/s | Worst p99 |
|---|--:|--:|--:|--:|
| Buffered, each piece written back at once | 676 | 4.4 | 108 | 2.12 |
| **Direct** | 1,014 | 3.5 | 160 | 1.74 |

The disk's own limit also fell between the two idle runs, from 1,880 to 1,330 MB/s, so only the CPU and
live columns count.

## Streams against small syncs

A 4 KiB append with `fsync` took 100 ms beside four write streams. Each stream kept 2 MiB of writeback
in flight for each of its 9 allocations and more behind it, and the device serves them in order. Large
foreground appends now go directly to the device, through slots of their own. One run each, 32 cores:

| Slots; beside small requests | Policy | Write x1 / x8, MB/s | Write x4 beside the syncs | `fsync` p50, ms |
|---|---|--:|--:|--:|
| Buffered, no slots | Mirror | 626 / 686 | 772 | 102 |
| 8; 2 | Mirror | 565 / 755 | 617 | 3.4 |
| 16; 1 | Mirror | 819 / 770 | 567 | 3.6 |
| Buffered, no slots | 6+3 | 948 / 1,289 | 1,608 | 41 |
| **16; 2** | 6+3 | 1,247 / 1,269 | 1,068 | 3.5 |
| 32; 3 | 6+3 | 1,043 / 1,271 | 1,000 | 4.8 |

The streams pay 20 to 35% while another process syncs without a pause, and nothing otherwise. A file
that was just written is no longer in the depots' page cache.

## What failed

In a run on tmpfs, the slowest 1% of all writes fell in the job's first 400 ms, during its scan. Commit
`61b0492` therefore cut background commands from 128 inodes to 48. It also limited an idle device to
4 MiB in flight after a slow log write, on the guess that swaps waited behind migration's own queue.
Live tiering gave 160 MB/s at 1.74, small files fell from 22,420 to 16,340 a second, and swaps from
52,376 to 35,047 with users' p99 at 2.36 instead of 2.02. That host was also short of CPU, so the
loss is not certain, but nothing improved and both were reverted.

## The controller's percentile

2 GiB on a dedicated 32-core machine, two runs each, in rotation, on `a2bd70e` with the constants changed.
Without any migration, the worst ratio was 0.86 and 1.05.

| Pacing | MB/s | Worst p99 against idle |
|---|---|---|
| **Percentile 95, 25%** | 417, 347 | 2.79, 2.41 |
| 98, 25% | 281, 307 | 1.98, 1.86 |
| 99, 25% | 96, 132 | 1.35, 1.35 |
| 98, 10% | 122, 56 | 1.50, 1.26 |
| 99, 10% (the minimum window) | 20, 21 | 1.22, 1.10 |
| Fixed 512 KiB | 171, 194 | 1.51, 1.86 |
| Fixed 256 KiB | 132, 158 | 1.42, 1.34 |
| The same, old copies never freed | 242, 248 | 1.92, 1.44 |

The jobs occupy 27 to 32% of the disk. At 256 KiB, discards take 16% and the copy about 26%.

Three guesses gained nothing clear, in one run each at 256 KiB: a quiet time of 200 or 400 µs after
each foreground request (143 MB/s at 1.46; 103 at 1.62), migrators under `SCHED_IDLE` (162 at 1.51), and
no polling (114 at 1.36). The first two together, at 384 KiB, gave 146 at 1.28.

## Open

Only the minimum window meets 1.25x, and the default is too permissive: percentile 99 is the candidate.

The controller sees only device latency. On throttled tiers on tmpfs it does not back off: 1,899 MB/s
at 6.4x. A fixed 64 KiB window there still gave 1.58x at 106 MB/s, so a part of the tail is independent
of the disk; its source is not known. Metadata-only jobs do not count as contention. A controller fed by
the mounts' own latency was not tried.
