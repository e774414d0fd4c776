# Planning orders for the host that asks

## Problem

[At full size](time-breakdown.md), one shard supplied only 4 to 5 GB/s, and a verdict of "network" raised the bytes sent for each byte from 1.6 to 2.5.

`OrderSimulationTest` reproduces both. It runs one shard's real planning on an in-memory store, with 120 hosts of two mirror and three capacity depots.
Each host has four simulated workers of 30 MB/s, so 281 GB need 19.5 s. The 65,536 files are log-normal with a mean of 4 MiB. The test itself uses 8,192.
Simulated time does not include the planning's CPU time, which is reported apart, from a loaded machine.

## Cause

240 mirror depots form 1,280 copysets. An order collected extents with two hosts in common, which is about one in 500, so it examined 256 extents to add one or two,
and the next order examined the same ones again. The 16 waiting orders were local to at most 48 of the 120 hosts, and the others got nothing.

## Options

| Option | Outcome |
|---|---|
| Index the extents by pairs of hosts | Rejected on paper: an order of 64 MiB needs a window of 32 GB. One common host needs 2.5 GB |
| One pass that accepts the asking host's extents and defers the others | Rejected on paper: a host with a few bytes left takes them before it is known that they fill no order |
| **Defer into an index by host; then choose the host, and take its ranges** | Chosen. Each extent is examined twice |

| | Before | After |
|---|--:|--:|
| CPU seconds in claims, over all runs | 14.4 to 19.2 | 1.2 to 2.4 |
| Orders; mean MB | 17,911; 16 | 3,723; 75 |
| Bytes read locally | 83% | 99% |
| Duration, s | 26.3 | 20.7 |
| With a verdict of "network" and uneven hosts: bytes read locally | 28% | 99% |
| The same: duration, s | 98 | 118 |
| With one migrator at a twentieth of the rate: duration, s | 45.9 | 20.9 |

The real shard supplied 4 to 5 GB/s where this store allows 15 to 20. By that ratio it now supplies 30 GB/s or more (extrapolated).

The network row is slower because the simulation does not charge for a remote read, so a fast host gained by reading a slow host's bytes. On real links that read costs both hosts.

## The tail

Larger orders made a slow migrator worse, and an order is now local to one host instead of two or three.

| Rule | Duration with one slow migrator, s |
|---|--:|
| Revoke at three times the expected duration; add the revoked time to the estimate | 48.1 |
| **Revoke at 1.5 times plus 2 s; raise the estimate by 5%** | 20.9 |

The first rule waited 39 s for an order of 384 MiB, and that one sample doubled the estimate, which spared the host's other orders. A revoked order is cheap to repeat, as its ranges
go to many idle hosts. If all copies of the last 2 GiB take ten times as long, the job has only 26 more orders.

A duplicate copy would keep the first one's progress. It was not built, because a range has one claim throughout the planner.

The order's size also counted only the migrators that had contacted the shard within 3 s. With 12 shards and four workers, that is at most a third of the busy ones.

## On running clusters

1 GiB of such files on one loaded machine, on three cores, with six migrators on six mirror hosts. Every byte was verified. Runs alternated.

| Fault | cba6541, s | Now, s | Bytes copied for each byte, now |
|---|--:|--:|--:|
| None | 1.9 | 2.1 | 1.00 |
| One migrator runs 10 ms of every 510 | 14.0; 11.4; 5.3 | 4.2; 4.4; 4.2 | 1.02 to 1.08 |
| One of the capacity depots writes 5 MB/s | 7.4 | 6.9 | 1.49, as before |

On 24 separate hosts beside jobs, one run sent 1.54 bytes for each byte, against 2.35 before. It had less stolen time and the [new link pacing](link-jitter.md) too.

## What remains

- Each migrator finds a slow destination depot by itself, and avoids it only for later segments. An append that lags by 2.5 s abandons its segment, so a host of 15 MB/s
  holds about 27 of 480 workers (computed), and revocation ends the last of those copies. Shards could share the finding; that was not built.
- Coded sources are not indexed. A local data fragment saves 7% of their bytes.
