# Placement on copysets

## Problem

40 PB in 6+3 segments of 64 MiB fragments is 1e8 segments. Placed at random on 600 depots, they
cover 90% of all sets of four depots, so almost any four simultaneous losses destroy data.

## Options

- **Fixed partitions into groups of nine** give the fewest copysets. They need stored state, one
  table for each width, and a rule for a group with a depot that is down. Not built.
- **Runs of neighbors on hashed rings** need no state, serve every width, and skip an unusable depot
  with a local change. Every shard derives the same rings from the cluster map. Chosen.

`copyset_loss` draws a million placements from the real code and counts the distinct sets of four
that they cover. The random row is a closed form. Scatter width is the mean number of depots that
share a segment with one depot, which bounds how many can supply its rebuild.

| Placement | Copysets | P(loss), given 4 simultaneous losses | Scatter width |
|---|---|---|---|
| Random | 9.9e7 | 0.90 | 599 |
| 1 ring | 600 | 6.3e-6 | 16 |
| 2 rings | 1,200 | 1.3e-5 | 32 |
| **4 rings** | 2,400 | 2.5e-5 | 62 |
| 8 rings | 4,800 | 5.0e-5 | 117 |
| 4 rings, depots 50% to 90% full | 26,416 | 6.4e-5 | 83 |
| 4 rings, grown from 300 depots in 10 steps, no data moved | 16,751 | 9.5e-5 | 108 |

The row with uneven fill is a lower bound, as more samples would find more rare copysets.

Each doubling of the rings doubles both the risk and the rebuild's sources. Four is a judgement: at
250 MB/s a depot and six reads for each rebuilt byte, 62 sources can supply 2.6 GB/s and 16 only
0.7 GB/s (computed, not measured). Copysets make a loss rarer and larger; the expected number of
lost bytes is the same as with random placement.

## Repair must stay on the ring

A random replacement depot adds 56 new sets of four for each repaired segment. One depot holds about
1.5 million fragments, so its rebuild would cover up to 1.6% of all sets (computed), 600 times the
figure above. A replacement therefore finds the ring on which the segment's depots are closest, and
continues that run.

## Measured share of the sources' rate

One of 100 depots, each throttled to 1 MB/s, was killed and drained. It held 120 fragments of 1 MiB, of 6+3 segments that it shared with
51 others. Eight migrators rebuilt them in 32.6 s: 3.9 MB/s, or 45% of what those 51 can supply. That is one short run, at a load average of 160.

At 250 MB/s a depot, the same ratio gives 29 hours for 100 TB (extrapolated), against a target of 12. A depot's nearest neighbors on a ring are in eight of its nine
copysets there, and the farthest in one. That limits four rings to about 7.6 depots' rate, or 15 hours, and eight rings to about half
that time (computed). So on rings the target needs eight, which double the probability of a loss.

## Partitions for large tiers

The first option above was rejected for its stored state, but it needs none: a run that starts only at a multiple of its width divides
a hashed ring into disjoint groups. Such a partition has a quarter of a ring's sets of four and half of its neighbors, and all
neighbors share equally many segments. So 16 partitions cost what 4 rings do.

| Placement | P(loss), new | Depots 50% to 90% full | Grown from 300 in 10 steps | In 300 steps | Scatter width, new |
|---|--:|--:|--:|--:|--:|
| 4 rings | 2.5e-5 | 6.4e-5 | 9.5e-5 | 1.3e-4 | 62 |
| 8 rings | 5.0e-5 | 1.2e-4 | 1.9e-4 | 2.6e-4 | 117 |
| 8 partitions | 1.3e-5 | 4.7e-5 | 7.3e-5 | 2.0e-4 | 61 |
| 12 partitions | 1.9e-5 | 6.9e-5 | 1.1e-4 | 2.9e-4 | 89 |
| **16 partitions** | 2.5e-5 | 9.0e-5 | 1.4e-4 | 3.8e-4 | 116 |
| 32 partitions | 5.1e-5 | 1.7e-4 | 2.9e-4 | 7.6e-4 | 209 |

The cost is in the fifth column. An added depot shifts every group behind it, so a tier that grows one depot at a time ends with 16 whole
rings: three times the risk of 4 rings, and 1.5 times that of 8. Add depots in batches. Cutting each ring at hashed anchors would confine the shift; it is not built.
Small tiers keep 4 rings, because the group that wraps around the end loads its depots twice.

`bench.scale_rebuild` kills one of 600 depots. Each run is on 12 cores of a machine with a load average of 200 to 390. The steady rate is
that from 20% to 80% of the fragments, as a multiple of one depot's.

| Run | Overall | Steady | Share of the sources' supply |
|---|--:|--:|--:|
| 16 partitions, 1,000 fragments of 4 MiB at 8 MB/s | 10.3 | | |
| 2,000 of 2 MiB at 8 MB/s, twice | 10.7, 11.2 | 13.7, 14.3 | 71%, 75% |
| 2,000 of 8 MiB at 16 MB/s; no rebalancing during a rebuild | 13.1 | 14.1 | 74% |
| The same on 4 rings, 1,000 fragments, at a load average of 53 | 6.0 | 6.2 | 62% |

So partitions alone give 2.3 times the rate. On rings, the sources ranged from 28% to fully busy, and on partitions from 60%.

- I had expected the sources to be the limit. The busiest depots were those that are both a source and a target, or are in two of the
  lost depot's groups. The median source was 70% busy. A replacement goes to either end of its group, because a single target
  for each group would cap the rate at 16 (computed).
- The short runs spent their last 10 s on a tenth of the fragments. Rebalancing was moving fragments to the benchmark's empty depots at
  the same time, and it now waits. The tail of the last run is 3.5 s above the steady rate, but that run also has other sizes.
- Without a limit, 600 migrators would run thousands of rebuilds on 116 sources, and have no worker left for migration. The limits of
  256 for each depot and of half of a shard's claims have unit tests, but the benchmark's 128 workers do not reach the first.
- Reads of 1 MiB get a quarter of a disk that seeks, and those of 8 MiB three quarters (computed). The larger reads were not measured.

What remains: sources are chosen by each migrator's own recent replies, and targets at random, not by the depots' queues. A drain copies
from the one draining depot, so 100 TB take 111 hours at 250 MB/s.

## Even load on a small tier

A migration to 6+3 reached 86% of 12 throttled depots. A queueing simulation (16 streams, 8 GiB, means
of 30 runs) reproduced that, and 10+4's 92%, with placement as the only source of imbalance:

| Share of the tier, 6+3 / 10+4 | 2 appends of 1 MiB in flight | 1 of 4 MiB |
|---|--:|--:|
| Independent copysets | 85% / 90% | 89% / 93% |
| **The four of one reservation call are consecutive on a ring** | 89% / 91% | 95% / 95% |
| The same, and a migrator picks the reservation whose depots it uses least | 93% / 92% | 96% / 95% |

Consecutive copysets need no state and are the same copysets. The last row was not built.
With them and adaptive appends, three alternating runs on 32 dedicated cores gave 98%, 98% and 96% for
6+3, against 83%, 86% and 86% before, and 92%, 93% and 95% for 10+4. Neither change was measured alone.
