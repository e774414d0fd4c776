# Naming the resource that limits a job

## Problem

A slow job showed a rate and nothing else. An operator could not tell a slow disk from a full link or a
forgotten limit, and the shard needed the same answer to [choose where to encode](encoding-location.md).

## Options

| Option | Verdict |
|---|---|
| Each daemon reports its utilization | Not built. A busy resource need not be the one that this job waits for |
| Ask the link pacer which links it holds back | Not built. It paces only beside applications, so a saturated link without them would be reported as slow depots |
| Measure where workers block, and split a depot's wait by the service time in its replies | Chosen |

Waits alone mislead if workers are idle: a job under a limit still waits mostly for depots within each
order. So the reason for which a shard refuses an idle migrator overrides them.

## Results

`status` was sampled once a second during mirror → 6+3 on 27 namespaced hosts that share 8 cores. One run each, unless stated.

| Scarce | Cores count as saturated | Samples |
|---|---|---|
| Cores | Never | **4 network**, 1 cores, 1 source depots |
| Cores | Below 10% idle | 6 cores |
| Links, 400 Mbit/s | Never | 10 network, 2 source depots |
| Links | Below 20% idle, with stolen time as busy | **12 cores**, 2 network |
| Links, three runs | Below 10% idle | 10, 6 and 6 network; **1, 5 and 6 cores** |
| Destination depots, 20 MB/s each | Below 10% idle | 16 destination depots, 4 cores |
| A limit of 60 MB/s | Never | 17 limit |

The first guess was that time outside the depot is the network's. Without idle cores it is the I/O
threads' run queue. The link-bound runs leave the shared cores only 14 to 37% idle, so their verdict still
alternates. A saturated *depot* host still appears as that host's network, and a shared switch as
an arbitrary host's.
