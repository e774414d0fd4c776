# Where the time goes at full size, after the speed changes

## The question for separate machines

What did the new orders, link pacer and [controller](paired-pace-windows.md) gain against cba6541 with 600 depots, and what do jobs pay for it?
[Twenty-four hosts](rate-and-latency.md) gave the curve, but one shard's planning and the chance of a throttled host both grow with the cluster.

The set-up is that of [the first table](time-breakdown.md): 120 storage hosts of two cores, three metadata nodes, and eight clients with 600 calls a second. Each migration
moved 137 GB of new files from mirror to 6+3, in a new cluster on the same machines, and every byte was verified. The programs alternated in the order of the rows.
Plain TCP carried 14.7 GB/s, so **the hardware's limit is 11.0 GB/s, or 12.5 s**. Disks allow 1.2 s, and arithmetic 0.8 s. The runs took 282 core-hours.

## Results

A ratio compares the p99 during the job with that of 20 s before and 20 s after it, pooled. The control is the worst ratio between those two.

| Program | Beside jobs, GB/s | Worst p99 ratio | Control | Appends' median, ratio | Stolen, % | Without jobs, GB/s |
|---|--:|--:|--:|--:|--:|--:|
| cba6541 | 1.92 | 1.30 | 4.66 | 1.07 | 8 | 3.69 |
| 6fedf96f, whose limit starts at 80 MB/s | 4.58 | 2.00 | 1.47 | 1.99 | 12 | 6.60 |
| cba6541 | 1.98 | 2.61 | 1.13 | 1.19 | 7 | 5.84 |
| **f040483e**, whose limit starts at 20 MB/s | **2.64** | 1.61 | 2.99 | 1.35 | 8 | **7.00** |
| cba6541 | 2.01 | 3.92 | 2.80 | 1.07 | 9 | 4.60 |
| **f040483e** | **3.24** | 1.50 | 2.40 | 1.46 | 12 | **6.76** |
| **f040483e** | **3.11** | 2.12 | 1.80 | 1.48 | 17 | |

| Class, three runs pooled | cba6541: p99, ms | Ratio | Median's ratio | f040483e: p99, ms | Ratio | Median's ratio |
|---|---|--:|--:|---|--:|--:|
| Read | 34 → 55 | 1.62 | 1.02 | 38 → 54 | 1.44 | 1.02 |
| Append | 109 → 173 | 1.58 | 1.12 | 103 → 166 | 1.61 | 1.40 |
| Rewrite | 115 → 177 | 1.54 | 1.12 | 103 → 175 | 1.70 | 1.40 |
| Create | 264 → 272 | 1.03 | 1.18 | 163 → 225 | 1.38 | 1.44 |
| `stat` | 20 → 32 | 1.65 | 1.02 | 15 → 21 | 1.45 | 1.05 |

**The rate is 1.5 times that of cba6541, with and without jobs, at about the same p99. Synced writes' median is worse. Neither program stays within 1.25x, and no target is met.**

One more run of f040483e had ten cycles of running and paused windows, at 3.0 GB/s committed. Its appends had 1.86x [1.52-2.31], rewrites 1.98x [1.70-2.48] and creates 1.69x [1.35-1.97],
each with a control of at most 1.09. Reads had 1.82x with a control of 1.24, and `stat` 0.87x with 1.80. So the run is void as a whole, but it shows that writes miss 1.25x.

## The table

These are the first runs of cba6541, and the second of f040483e.

| | cba6541, jobs | f040483e, jobs | cba6541, none | f040483e, none |
|---|--:|--:|--:|--:|
| **Duration, s; over the limit** | 71.6; 5.7 | 42.4; 3.4 | 37.2; 3.0 | 20.3; 1.6 |
| Bytes sent for each byte | 1.73 | 1.59 | 1.69 | 1.58 |
| *When 50% / 90% / all of the hosts had finished, s* | | | | |
| Write to `mirror` | 44 / 49 / 59 | 33 / 39 / 42 | 38 / 43 / 50 | 35 / 39 / 43 |
| Copy and swap | 68.2 / 69.6 / 71.6 | 39.8 / 41.3 / 42.4 | 35.9 / 36.3 / 37.2 | 18.8 / 19.7 / 20.3 |
| Release of the old copies | 2.5 / 2.5 / 3.2 | 2.3 / 2.4 / 2.7 | 2.3 / 2.3 / 2.6 | 3.3 / 3.5 / 3.8 |
| Verification | 19 / 23 / 28 | 18 / 22 / 27 | 13 / 17 / 19 | 14 / 18 / 21 |
| *The storage hosts' cores, up to the 90%, %* | | | | |
| Depots and migrator, with their system calls | 17 | 22 | 18 | 29 |
| Sending: the tunnel and kernel threads | 24 | 29 | 29 | 40 |
| Stolen | 8 | 12 | 11 | 19 |
| Idle; of that, waiting for the disk | 51; 1 | 39; 2 | 43; 2 | 14; 1 |
| *The workers' time, %* | | | | |
| Computing, or waiting for a core | 1 | 3 | 12 | 32 |
| Reads and appends in transit | 21 | 15 | 15 | 39 |
| Depots' disks and queues | 8 | 4 | 3 | 11 |
| Reservations and swaps | 1 | 0 | 2 | 0 |
| The limit from jobs' latency | 47 | **64** | 10 | 5 |
| Without an order | 22 | 13 | **58** | 13 |
| *Single requests, p50; p99, ms* | | | | |
| Append, within the depot | 1.8; 30 | 2.3; 51 | 2.2; 75 | 3.5; 99 |
| Claim, within the shard | 0.3; 50 | 0.3; 8 | 0.6; 194 | 0.2; 6 |
| Swap, within the shard | 8.7; 112 | 8.6; 97 | 5.4; 352 | 4.0; 18 |

The tails are about 1 s. Without jobs, the last five hosts were slower machines: they lost 20 to 55% of their time, against a median of 18%.
The runs without jobs met the latency limit for some seconds, probably because the benchmark's hosts poll a file on the mount.

## What stands in the way

| Target | Measurement |
|---|---|
| 9 GB/s without jobs | The cores are 86% busy or stolen, and exnode has 29% of them. These machines' limit was 11.0 GB/s, not the 12.9 from which the target came. The worst run takes 1.66 times the limit |
| 6.4 GB/s within 1.25x | The tunnel has one queue, and runs at normal priority on the hosts' cores. The knee is at 20 to 34 MB/s a host on 24 hosts, and evidently lower on 120: cba6541 had 1.6x at 16 MB/s |
| 1.25x at any rate | The controller never confirmed the harm at this size. In the first run of f040483e, it suspected harm from the fifth second, yet its limit crept from 20 to 37 MB/s by the 1.5% a second that unconfirmed harm allows. Pairs of 1.2 s are too noisy, and a probe's second still copied 6 to 11 MB/s. Holding the limit, and longer probes, are untried |

## The first limit

The controller arrived with a first limit of 80 MB/s. Its run above was the fastest, but it doubled synced writes' median and took 26 s to react, in a job of 30 s. That gain came from
jobs' latency, so the limit starts at 20 MB/s again, and grows by 15% a second. In the simulation, with the means of eight seeds:

| First limit; growth | Knee at 25 MB/s: ratio in 10 s; in 30 s | The same with recorded noise, 45 s | No harm: % of the full rate in 10 s; 120 s | With noise, 120 s |
|---|---|--:|---|--:|
| 80 MB/s; 25% | 1.75; 1.54 | 1.72 | 90; 96 | 89 |
| 20 MB/s; 25% | 1.21; 1.22 | 1.50 | 30; 90 | 77 |
| **20 MB/s; 15%** | 1.21; 1.22 | 1.49 | 25; 89 | 76 |
| 20 MB/s; 8% | 1.21; 1.22 | 1.39 | 23; 85 | 73 |

The cost is that of a cluster's first job. Six unit tests of keeping a high rate now begin after a harmless migration or 15 s, with their bounds unchanged. From a cold start, five of them reach only 35 to 76% of the full rate.
