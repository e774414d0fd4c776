# Seeks before a job's read

**Problem.** With [priority at the device](device-priority.md), reads from hard disks had 1.34 to 1.41 times their idle p99.
We had blamed the seek back to the migration's stream, which nothing can shorten. That explains only half of the added time.

## Simulation

A benchmark run resolves about 2 ms of that p99, so we ranked the causes in an event simulation of one disk, with the
benchmark's own `RotatingDisk`. Each row has 30,000 simulated seconds. Jobs read 200 times a second, half of those reads go to
the twelve disks, and the idle p99 is 24.3 ms. MB/s are logical bytes of twelve disks.

| First two pieces after a seek; later ones, KiB | Seeks a second inside; between transfers | MB/s | p99, ms |
|---|---|--:|--:|
| 256; 256, as it was | 2; 5 | 808 | 37.6 |
| 256; 256 | 0; 7 | 831 | 32.8 |
| 256; 256 | 0; 3 | 881 | 32.5 |
| 128; 128 | 0; 3 | 879 | 31.1 |
| 32; 256 | 0; 3 | 880 | 30.5 |
| 32; 64 | 0; 3 | 877 | 30.1 |
| 32; 128 | 2; 5 | 804 | 35.5 |

- **Two unscheduled seeks a second cost 5 ms.** They were the health probe and the sync of `shard_positions`. The next piece
  queued behind each, so a read waited for that seek and for the one back. Scheduled seeks cost almost nothing.
- **Small pieces after a seek gain 2 ms**, because a read that arrives during the seek waits for both pieces in full. Later pieces
  may stay large. The earlier finding that nothing is gained below 256 KiB was noise.

Both are in the product. What is left is the seek back: about 6 ms, at any load. The ratio therefore falls as the idle p99 rises.
These rows have pieces of 32 and 128 KiB, and migration uses the disk for the given share of each second.

| Reads a second on a disk | Idle p99, ms | All the time | 80% | 60% | 40% |
|--:|--:|---|---|---|---|
| 1.7 | 20.0 | 1,041 MB/s at 1.35 | 835 at 1.33 | 627 at 1.27 | 418 at 1.22 |
| 4.2 | 19.6 | 978 at 1.30 | 784 at 1.26 | 589 at 1.21 | 392 at 1.15 |
| 8.3 | 24.3 | 878 at 1.25 | 703 at 1.23 | 529 at 1.20 | 352 at 1.16 |
| 13.3 | 29.6 | 768 at 1.17 | 615 at 1.16 | 463 at 1.13 | 309 at 1.10 |
| 25 | 33.9 | 545 at 1.16 | 439 at 1.14 | 331 at 1.11 | 222 at 1.08 |

## The latency guard

A tier without a baseline was judged by its median plus twice the tail of another tier. For disks beside flash that is about
14 ms, which a third of an idle disk's reads exceed, so by our reading of the code every first migration to disks was an "overload". The estimate is
now at least twice the median. The guard also forgot its limit during each pause, and now keeps it.

## Changes to the emulation

They apply to old and new programs alike.

- Each tier has its own cores. Jobs' writes to `ssd` had waited for the copies into tmpfs that stand in for the disks' DMA.
- A sync's journal commit starts after its data is written, as in ext4. Both had been queued at once.
- On capped links, a host's own cores process its received packets. Before, a client's core that emptied a port's queue also ran
  the storage host's TCP. Links with priorities carry bursts of 64 KiB, as a job's packet passes them anyway.
- Metadata nodes have 6 of 32 cores instead of 4.

## The benchmark's controls

- **`stat` is not steady at first.** In every profile its p99 doubled about 40 s after the jobs started, and its control was 1.35 to 2.3
  in runs with two windows. We did not find the cause. Jobs now run for 45 s before the first window.
- **Compaction ran in the pauses.** A paused job does not defer it, so the source tier wrote up to 114 MB/s then. That lowered the computed
  rate, and raises the paused p99. The rate now counts only the target tier, and a pause starts once copying is below 64 MiB/s. Bursts later
  in a pause still occur, and the benchmark prints their mean.
- **A pause ends the current copies.** Windows of 12 s committed 81 to 92% of the copied bytes on disks, and windows of 10 s 39 to 64% on capped links. Shorter windows would
  understate swaps and deletion, so the benchmark prints that share.
- **One run cannot hold 20,000 samples in three minutes** at 200 calls a second. `bench.site.pool` compares the windows of several runs as one. The
  limit of 1.1 and the load are unchanged.

## Measurements

Single runs on an idle 32-core AMD EPYC virtual machine, with 3,900 to 5,500 samples a class and 3 s of warm-up. All but the fourth are void by a control, mostly
that of `stat`. The scheduler's two changes were measured only together.

| Profile | Least limit, MB/s; factor for requests other than reads | MB/s | Reads | Worst class |
|---|---|--:|--:|--:|
| Disks; 4 metadata cores, windows of 7 s | 40; 2 | 674 | 1.13 | 1.22 |
| Disks | 40; 2 | 688 | 1.16 | 1.56 |
| Disks | **20; 1.3** | 514 | 1.22 | 1.24 |
| Cores; 4 metadata cores, windows of 4 s, 4% steal | 40; 2 | 892 | 1.10 | 1.59 |
| Cores | **20; 1.3** | 435 | 1.05 | 1.13 |
| Disks, a fifth of the load, 950 samples | 40; 2 | 450 | 1.20 | 1.20 |
| Disks, three times the load, 11,700 samples | 40; 2 | 501 | 1.16 | 1.19 |
| Disks, 6+3 → 10+4 | 40; 2 | 437 | 1.17 | 1.29 |
| Disks, 6+3 → mirror | 40; 2 | 457 | 1.12 | 1.29 |

Reads from disks are within 1.25x in every row, but not in the [later runs](#against-release-1fbb2f0). The limit has moved to the fast classes. In the second row even the median of `stat`, which reaches no storage host, rose
1.36-fold, and that of writes 1.26-fold. In a trace of the fourth, the largest parts of the slow calls were on the clients' and metadata nodes' own cores, which do no copying. We attribute that to the
memory, caches and physical cores that the emulated hosts share, so only a lower rate or fewer cycles for each byte help here. We chose the lower limit, because latency
takes precedence. On separate machines the guard may permit more; that was not measured.

The guard is noisy. On cores, its four windows ran at 290, 810, 190 and 470 MB/s.

For coded sources, a migrator now reads 4 MiB of each fragment at a time. That change was not measured by itself. A source disk still made 50 seeks a second on the way back to mirror,
against about 10 for reads of that size, so most of its reads are smaller or are interrupted. Migrators also hedged 125 and 180 reads in those two runs.

## Against release 1fbb2f0

Three alternating runs with the lower limit and 45 s of warm-up.

| Version | MB/s at the worst ratio | Reads' ratios | Seconds of steal |
|---|---|---|---|
| 1fbb2f0 | 142 at 1.55; 140 at 1.51; 135 at 1.44 | The same | 2; 1; 2 |
| This one | 425 at 1.62; 410 at 1.25; 293 at 1.35 | 1.25; 1.25; 1.35 | 23; 1; 4 |

The run of 514 MB/s at 1.24 did not repeat. The warm-up steadied `stat`, but the writes' controls stayed at 1.15 to 1.32, and pooling did not remove that. So the difference between
a run's pauses is systematic, and with two windows the control compares its first and last pause with the middle one. Compaction or the mix of tiers may cause it.

**The lower limit works against the reads.** Their ratio rose from 1.16 to 1.29, as their paused p99 fell from 26 to 22 ms. A slower job leaves fewer of the reads on disks, which is the
second row of the simulation's last table. Our expectation that a lower rate would help every class was wrong. The paused p99 of reads equals the release's, at 22.3 against 22.4 ms.

On cores, one run gave 340 MB/s at 1.19 with a control of 1.09. The release was not run there.

## The least limit by itself

The earlier comparison changed two constants at once, in single runs. This one changes only `kMinLimit`, at 8d6541b5, in three alternating runs on disks. Each has four
windows of 6.5 s, 19,000 MiB and 5,100 samples a class.

| Least limit, MB/s | MB/s at the worst ratio | Controls | Pooled: reads | Pooled: other classes | Pooled control |
|---|---|---|---|---|--:|
| **20** | 442 at 1.24; 422 at 1.26; 204 at 1.22 | 1.31; 1.14; 1.10 | 1.24 [1.21-1.29] | 1.14 to 1.17 | 1.15 |
| 40 | 528 at 1.27; 366 at 1.23; 521 at 1.24 | 1.20; 1.24; 1.17 | 1.23 [1.18-1.31] | 1.10 to 1.15 | 1.16 |

Only the run at 204 MB/s is valid. We expected 40 to give 690 MB/s again. It gains about 100 MB/s at no visible cost, but the ranges overlap. It was not adopted: the same constant limits
scarce cores and small files, which were near 1.25x at 20 and were not measured at 40.

Twenty migrators at the least limit would move 400 or 800 MB/s. Four of the six runs stayed well below that, so we infer that the guard often saw an overload, which alone goes lower. The
signal behind that was not traced on disks. The reads' ratio is the same from 204 to 528 MB/s, so on disks the guard costs rate and buys little.

A trace of the guard on 12 busy cores shows why it stays. There, 10 to 16% of the synced writes were slow even at 8 MB/s a migrator, and priority alone did not prevent that. Without a migration, 0.2 to 0.7%
were slow, against the tolerated 0.8%. That margin is too small for heavy tails: a guard that compares with the slow share of its own baseline is the next thing to try.

At 0e35c06e, with the same least limit of 20 and the same method, disks gave 474, 459 and 384 MB/s at a pooled 1.18, and release 1fbb2f0 165, 179 and 173 at 1.77. No change to the pacing explains the
difference from the first row; it may be noise. The valid run on cores, 340 MB/s at 1.19, did not repeat: two void runs gave 410 at 1.27 and 536 at 1.57.

## Resent segments

The six runs resent no segment during their windows. All resends fell into the 13 to 41 s in which four clients wrote the data set as fast as they could: 126 to 647 by the mounts, and 1 to 16 by the
migrators. So they are false stalls of saturated depots, and mostly not the migrators'. They do not affect the measured rate. [H10](bugs/H10-resent-segments.md) has the cause and the fix.

## Links

| Links of 400 Mbit/s | MB/s | Reads | Worst class |
|---|--:|--:|--:|
| With priorities, before the changes to the emulation, 5% steal | 232 | 1.66 | 1.86 |
| With priorities | 236 | 1.20 | 1.29 |
| FIFO, before the changes to the emulation, 5% steal | 166 | 2.27 | 2.34 |
| FIFO, at 75% of the capacity, as in the product | 143 | 2.23 | 2.23 |
| FIFO, at 40% | 84 | 1.61 | 1.95 |

With priorities, a trace showed no more time on links while running than while paused. The guard cannot help on these links, because a migrator's share of them is below its least limit.

At 40%, nearly all slow calls fell in the first window, in which the links' capacities were being probed. In the second, the p99 of reads was 1.8 ms between pauses of 1.5 and 1.6, and that of
appends 5.2 between 4.8 and 4.3. One window was too little to halve the rate on, so the share stays at 75%.

## What remains

- FIFO links miss 1.25x. Measure a share of 40% in long runs, and probe the capacity less often.
- 700 MB/s within 1.25x on disks needs fewer CPU seconds for each GB, or separate machines. `bench.site.host` has not run on any.
- The guard steps too coarsely, and its least limit is a constant for each migrator instead of a share of what the hardware allows.
- By the simulation, disks with under about 8 reads a second exceed 1.25x at the full rate. The guard's lower limit did not cover that.
- A source disk's seeks, the hedged background reads, and the step in `stat` are unexplained.
- One run on FIFO links resent 5 segments during its windows. Saturated writers [resend hundreds](#resent-segments) without any fault.
- No run with streaming jobs, moves by rules or several depots behind one link.
- No run on disks has a valid control for synced writes. Use more and shorter cycles, and keep compaction out of the pauses.
- While paused, synced writes are slower than in release 1fbb2f0; [the cause](call-regressions.md) is one more round trip. With equal data sets, the median of `stat` is equal.
