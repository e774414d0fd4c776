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
