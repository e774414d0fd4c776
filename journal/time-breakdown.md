# Where the time of live tiering goes at full size

## The question for separate machines

With 600 depots, how long does a migration from mirror to 6+3 take beside the least time that the hosts' network, disks and processors
allow, with and without jobs? What do the hosts do until 90% of them have finished, and why are the last ones last?

One machine cannot answer. It tops out at 2.4 GB/s against the target of 6.6, its hosts share cores, so none can be slower than another,
and its 20 migrators do not show how 120 coordinate. [Earlier runs](separate-machines.md) had 378 depots without jobs, or ten storage hosts with them, and attributed no time.
Two-core hosts migrated 50 MB/s each, so 120 of them, with five depots each, are the smallest cluster that comes near the target.

## The table

**Size: all 600 depots, but 138 to 412 GB instead of 40 PB, and 131 mounts instead of 2,000.** [Scaling](../docs/scaling.md#live-tiering-on-600-depots) has the
machines and the commands of `bench.breakdown`. Every byte of every run was verified. Syncs, checksums and TLS were on, and nothing was throttled.

The runs followed each other on one cluster, in the order of their numbers. The program was f003e6f. The **cap** is the [change](#the-cap-on-mixed-orders) that
runs 1 to 3 led to. Runs 3 to 6 had it as a switch in the metadata nodes, with a log line for each order. **Run 5 is today's default beside jobs.**

| | 1 | 3 | 4 | 6 | 2 | 5 |
|---|--:|--:|--:|--:|--:|--:|
| Jobs' calls a second | 0 | 0 | 0 | 0 | 1,000 | 600 |
| Cap | No | No | Yes | Yes | No | Yes |
| Limit from jobs' latency¹ | Off | Off | Off | On | Off | On |
| GB | 412 | 275 | 275 | 275 | 275 | 138 |
| Files | 98,304 | 65,536 | 65,536 | 65,536 | 76,346 | 41,669 |
| **Duration, s** | **63.5** | **40.0** | **32.0** | **45.1** | **83.9** | **57.2** |
| **The hardware's limit, s** | **32.0** | **21.3** | **21.3** | **21.3** | **21.4** | **10.7** |
| **Duration over the limit** | **1.98** | **1.87** | **1.50** | **2.12** | **3.93** | **5.35** |
| GB/s; the target is 6.6 | 6.49 | 6.88 | 8.58 | 6.09 | 3.28 | 2.41 |
| Bytes sent for each byte | 2.02 | 2.03 | 1.60 | 1.67 | 2.30 | 1.68 |
| *When 50% / 90% / all of the hosts had finished, s* | | | | | | |
| Write to `mirror` | 91 / 98 / 107 | 57 / 63 / 67 | 55 / 61 / 69 | 60 / 66 / 71 | 58 / 64 / 69 | 33 / 37 / 49 |
| Scan, on all shards | 1 | 1 | 1 | 1 | 2 | 1 |
| **Copy and swap**² | 63.5 / 63.5 / 63.5 | 38.4 / 38.8 / 40.0 | 31.2 / 31.6 / 32.0 | 44.7 / 45.0 / 45.1 | 65.7 / 71.7 / 83.8 | 55.9 / 56.5 / 57.2 |
| Release of 90% of the old copies, after the job | 2.2 / 2.4 / 2.5 | 2.2 / 2.2 / 2.4 | 2.7 / 2.8 / 3.1 | 1.9 / 2.0 / 2.1 | 2.1 / 2.2 / 2.4 | 2.4 / 2.5 / 2.7 |
| Verification | 41 / 48 / 56 | 19 / 25 / 54 | 19 / 23 / 27 | 20 / 23 / 24 | 20 / 25 / 47 | 14 / 17 / 22 |
| *The storage hosts' cores in the copy, up to the 90%, %* | | | | | | |
| Computing: depots and migrator, user mode | 13 | 12 | 12 | 11 | 11 | 9 |
| Their system calls, for sockets and disks | 12 | 12 | 14 | 11 | 11 | 8 |
| Sending: the network's tunnel and kernel threads³ | 43 | 44 | 44 | 35 | 38 | 24 |
| Stolen by the hypervisor | 15 | 18 | 17 | 11 | 13 | 8 |
| Idle, waiting for the disk | 1 | 1 | 2 | 2 | 1 | 2 |
| Idle | 16 | 13 | 11 | 30 | 27 | 50 |
| *Their devices, up to the 90%* | | | | | | |
| Sent by each, MB/s, of 143 | 109 | 120 | 116 | 85 | 73 | 34 |
| Disk busy, % | 16 | 20 | 26 | 18 | 13 | 8 |
| *What the 480 workers did or waited for, up to the 90%, %* | | | | | | |
| Computing | 2 | 3 | 4 | 2 | 1 | 0 |
| Waiting for a core⁴ | 19 | 25 | 30 | 12 | 3 | 1 |
| For the source's disk and queue | 4 | 2 | 2 | 2 | 2 | 1 |
| For reads in transit | 15 | 16 | 8 | 7 | **33** | 3 |
| For appends in transit | 23 | 17 | 29 | 22 | **32** | 6 |
| For the destination's disk and queue | 6 | 1 | 3 | 2 | 1 | 1 |
| For reservations and swaps | 1 | 1 | 2 | 1 | 9 | 2 |
| For the limit from jobs' latency | 0 | 0 | 0 | 0 | 0 | **68** |
| For an order, or rebalancing⁵ | 30 | 35 | 22 | **52** | 19 | 19 |
| *Single requests, p50; p99, ms⁶* | | | | | | |
| Order | 620; over 13,000 | 430; over 13,000 | 650; 3,200 | 280; 3,100 | 410; over 13,000 | 1,600; 6,500 |
| Read, within the depot | 2.2; 99 | 2.7; 140 | 3.1; 130 | 1.8; 97 | 1.6; 110 | 0.8; 29 |
| Append, within the depot | 2.4; 78 | 2.8; 88 | 3.4; 96 | 2.8; 100 | 2.4; 50 | 1.9; 28 |
| Claim, within the shard | 1.3; 81 | 0.4; 49 | 0.5; 45 | 0.4; 150 | 0.3; 260 | 0.4; 29 |
| Swap, within the shard | 5.9; 77 | 4.2; 58 | 5.0; 50 | 4.2; 71 | 29; 3,000 | 11; 750 |

1. Off by accident. The disks report 252 GB, of which 24 are free, and the limit ends in a tier with under 10% free. For runs 5 and 6, each depot got `capacity = "8GB"`, which also limits an order to 94 MiB instead of 384.
2. A host has finished with its last swap. Samples are about 0.5 s apart.
3. These take 40% in the plain TCP transfer too.
4. The time outside any wait, less the threads' processor time. Workers run in the kernel's idle class.
5. The remainder of the workers' time. Rebalancing moved 1 to 8 GB in each of runs 1 to 5.
6. Interpolated within histogram buckets that double.

The jobs' calls, p50; p99, in ms. Each cell has 3,500 to 17,000 calls.

| Class | Run 5: before | Migrating | After | Run 2: before | Migrating | After |
|---|--:|--:|--:|--:|--:|--:|
| Read | 3.6; 31 | 4.0; 54 | 4.4; 47 | 3.4; 25 | 4.3; 50 | 3.5; 46 |
| Append | 22; 123 | 24; 155 | 17; 144 | 14; 80 | 40; 168 | 30; 207 |
| Rewrite | 22; 133 | 24; 162 | 17; 150 | 14; 85 | 40; 192 | 30; 188 |
| Create | 34; 166 | 42; 248 | 31; 298 | 21; 112 | 81; 4,328 | 74; 1,605 |
| `stat` | 0.5; 11 | 0.6; 25 | 0.6; 25 | 0.4; 12 | 0.5; 29 | 0.5; 25 |
| Longest call | 396 | 619 | 488 | 206 | 4,856 | 1,805 |

In run 5, the worst ratio is 1.15 to the slower reference and 2.2 to the faster one. The references differ by more than 1.25x, so **the run does not resolve that goal**.
In run 2, creates queued even after the migration, so run 5 had a lower load.

### How the limit was counted

Before run 1, all 120 storage hosts ran each test at once. The limit is the longest of the three times, as the resources could overlap.

| Resource | Test | Measured in all | Least need for each byte | Allows, GB/s |
|---|---|---|---|--:|
| **Network** | Plain TCP, all to all, until the first host is done | 17.2 GB/s | 8/6 bytes: the encoder's host has a copy, and keeps a fragment | **12.9** |
| Disks | Direct transfers of 4 MiB to and from 3 GiB, with a sync | A median of 3.1 GB/s a host for writes | 1 byte read, 1.5 written | 166 |
| Processors | `coding_limit`: the CRCs, the coding and AES-GCM, on cached bytes | 1.2 to 2.6 GB/s a host; median 1.8 | | 224 |

The limit is optimistic: the network runs on the hosts' own cores, so it cannot overlap with computing. The disks are virtual, and probably cached by the hypervisor.
On hard disks, they would be the limit.

### Why the last ones were last

| Run | Tail of the copy | Cause |
|---|--:|---|
| 1, 4, 5 | Under 1 s | None. A host takes an order only for an idle worker. In run 4, one with 31% stolen time copied 1.7 GB against a median of 2.3, and ended with the others |
| 3 | 1.2 s | **A slower machine.** The hypervisor stole 46% of the last one's time, against a median of 17% |
| 2 | 12.1 s | **A fault of the link pacer.** The last host's outgoing rate stayed at its initial 16 MB/s, against a median of 420, although its plain TCP rate was typical. It copied 0.7 GB against 2.3, and the job named it as its bottleneck for 60 s. The next four had typical figures, and probably waited for it. Why the rate did not grow is not known |
| 6 | 0.1 s, but 24 s at half the rate | **Waiting for others: one shard had more work.** From 21 s on, workers were without an order for 75 to 90% of the time. One metadata node served 66% of the swaps, and used one core more than the others until the end |

The last writers of run 1 had 20 to 23% stolen time against 17%, and four of the five had received more bytes than the median. One host with a network of 84 MB/s, against 134, was among the last
verifiers of runs 1 to 3. The last verifier of run 2 was a client, which also checks the files that its jobs created.

## The cap on mixed orders

In runs 1 and 3, the hosts sent 16 to 17 GB/s in the middle of the job, which is the network's limit, at 2.3 bytes for each byte. A log of the orders showed why. An order collects extents
that have [two hosts in common](encoding-location.md). With 240 mirror depots, 256 deferrals often yield under 8 MiB, and the order then took any source, up to its full size.
8712977 ends such an order at 16 MiB.

| Run | Orders | Mean size, MB | Orders without a source host | Their bytes | Bytes read locally |
|---|--:|--:|--:|--:|--:|
| 3, without the cap | 7,362 | 37 | 291 | 35% | 51% |
| 4, with it | 13,168 | 21 | 13 | 0.1% | 93% |

**It is a trade-off, and its commit message gives only the better run.** While all shards have work, the copy runs at 8.6 to 9.7 GB/s, against 6.2 to 8.7 without the cap.
But orders are smaller, and in run 6 the remaining shard supplied only 3.8 to 5.3 GB/s. Without the cap, its large mixed orders would probably have kept the workers busy.
I kept the cap: both runs sent a fifth fewer bytes, orders over 13 s are gone, and a site's rules migrate on all shards. Two runs each, not alternated, do not prove a higher mean.

The uneven shards come from the benchmark's tree, as they would from a user's. Its 128 directories have depth 4, so at least the first 32 stay on their parent's shard.

## What stands in the way of twice the limit

Twice the limit is 6.4 GB/s, or 54 MB/s for each migrator. Without jobs, three of four runs reach it. Beside jobs, none does.

| Obstacle | Measurement | Next step; none was tried |
|---|---|---|
| **Beside jobs: the limit from their latency** | In run 5 its median is 21 MB/s, and its lower bound is 20. Workers wait for it 68% of the time, while cores are half idle and links at 24%. Without any migration, the jobs' p99 varies by up to 2.2x, so the controller probably reacts to noise | Test whether a lower rate helps before keeping it. Limit only the hosts of the slow requests |
| Behind it: link pacing, with remote reads | In run 2, copies run at 4.7 GB/s and 2.5 network bytes for each byte, with 80 to 95% of the workers' time in transit. A verdict of "network" opens orders to any host, which only adds bytes where every host is a source too | Open them only to hosts outside the source tier. Find why one link stayed at 16 MB/s |
| Behind that: the admission of swaps | In run 2, workers wait 25 to 38% of the time for swaps from 48 to 68 s, and the job names one shard. A swap's p99 is 3 s | Release a worker before its swap is admitted |
| Without jobs: one shard's planning | Run 6, above. Its node spent 1,202 s in claims, against 20 and 31 s. The probable cost is the 256 deferrals of each order; it was not profiled | Index the deferred extents by their hosts. That would also allow large local orders |
| From 1.5 times the limit to 1 | In run 4, cores are 87% busy or stolen, and exnode has 26% of them | Hosts with a network card |

## Wrong guesses and mistakes

- I expected a tail of slow machines. Their speeds differ by 2x, but claims by idle workers absorb that.
- Run 1 began 5 s after the write, and its links were paced for 14 s, at 4.7 GB/s, without any job. Any byte from a mount marks a host and its peers as used by jobs. I suspect the mounts'
  probes of depots that the write had saturated. Later runs waited 25 s.
- I took run 2 for the default, until the limit's metric showed 0 throughout. The report now has a row for it. The [earlier runs beside jobs](separate-machines.md#priorities-beside-jobs) used the same kind of disk, and may have had the limit off too.
- A rehearsal migrated only 9 MB in its second step, because new files had inherited the first step's policy.

The runs took 131 machines with 280 cores for 34 minutes, and a rehearsal 4 machines for 4 minutes: 158 core-hours.
