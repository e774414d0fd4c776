# Pacing the links

**Problem.** With every link at 400 Mbit/s, migration ran at 188 MB/s and raised the jobs' p99 60-fold,
with stalls of 5 s. The pacer saw only devices. Plain TCP showed that bursts do the harm: 30% of a link in
bursts added 225 ms, and 70% in paced pieces 8 ms.

**Roofline.** 8 source and 12 destination hosts carry 47.8 MB/s each. Encoding x at the sources and y at
the destinations needs 1.5x + y ≤ 382 and 1.5x + 2.37y ≤ 574, so x + y ≤ 300 MB/s, or 225 at 75%.

## Options

| Option | Outcome |
|---|---|
| `SO_MAX_PACING_RATE` on each socket | Not built. Both hosts would have to divide their rates anew whenever a stream starts or stops |
| Sender pacing alone | See below. Nothing bounds the sum at a receiver; nine senders at 75% overload it sixfold |
| Receiver credits alone | See below. The sources' outgoing links are the first to fill |
| A delay target, as in LEDBAT | Rejected on paper. A shaped link shows no delay below 100%, so it settles on a standing queue, and an idle append's whole p99 is 3 ms |
| The mounts' p99 as the signal | [Added later](job-latency-feedback.md), pooled. At 100 samples a second, one slow sample a second needs about 30 s to tell 1.25x from 1.5x |
| Pieces as RPCs | Rejected: depots would reassemble appends and keep read state. Pieces below the frames change no handler |
| **Credits and turns at a share of a measured capacity** | Chosen |

The hello has no spare field, and a switch in mid-stream would split a read buffer. ALPN settles it
before the first frame, and old servers ignore it.

## Measuring the capacity

27 separate four-core machines, links at 400 Mbit/s, 1,000 operations a second, 5 to 6 GB, idle references
of 12 to 20 s. One run each; CPU steal reached 1.6 cores on a client, and the idle p99 of an append varied
from 16 to 51 ms, so the ratios are rough.

| Rule | MB/s | Worst p99 | What the log showed |
|---|--:|--:|---|
| Any 10 ms of delay cuts the rate to 65%; a round trip of credits for each stream | 80 | 1.68 | Sixteen streams' credits arrived together. Receivers took that for their capacity and fell to 7 MB/s, and the slowest held every stripe |
| A quarter of those credits; probe each second until two results agree | 162 | 2.40 | A sender's own rate is no measure of its link: 31 to 81 MB/s, so it never stopped probing |
| Receivers report delayed bytes at once; 20 ms; only if the link carries under 92% of the rate | 177 | 1.52 | One event for each link, at 39 to 51 MB/s |
| The same, depots on tmpfs | 170 | 1.89 | Nearly all of the tail was in the last 3 s, when hot files' staged bytes are first due |
| The same, on disk again | 166 | 1.22 | Luck: the second idle reference had the most steal |

Two faults appeared on uncapped hosts. A migration stayed at 60 MB/s for 50 s, probably because a host's
pause had passed for a capacity, which then held for 60 s. Runs with a gap are now discarded, and the
interval grows only while results agree. Small jobs beside heavy streams took three times as long: the
rate could not grow during a foreground burst, and jobs above the initial 16 MB/s were one endless burst.
It now grows while pieces arrive undelayed. Both have simulation tests.

## The first seconds

In namespaces, nearly the whole tail was the job's first 200 ms, at 40 to 130 ms. I expected TLS
handshakes. A profile showed a quarter of all cores zeroing pages, as every worker faulted in its buffers
at once. Shards now start copies gradually.

27 namespaces sharing 32 idle cores, 6 GB, one run each. An idle append's p99 is 3 ms, so 1.25x allows 0.75 ms.

| Variant | MB/s | Worst p99 |
|---|--:|--:|
| 70% (the machine's first run, on untouched memory) | 154 | 3.57 |
| 70%, no huge pages | 161 | 2.38 |
| 80%, migrators under `SCHED_IDLE` | 185 | 2.20 |
| 70%, no huge pages, `SCHED_IDLE`, pieces of 0.5 ms | 156 | 1.99 |
| 50%, no huge pages, `SCHED_IDLE` | 117 | 1.76 |
| 70%, no huge pages, `SCHED_IDLE`, one core for each server | 147 | 2.32 |

The share hardly matters: in each run, 70% or more of the slowest 1% of appends fell in the first 2.5 s,
which hold the job's scan, the workers' start and the first probe. 75% leaves room for the 10% by which a
measurement can err.

A second series at 80%, on a host with up to 100 s of steal in a run, settled nothing, and none of it was kept:

| Variant | MB/s | Worst p99 |
|---|--:|--:|
| Migrators at nice 10 under `SCHED_BATCH`; runs of 10 ms | 148, 181 | 2.83, 2.08 |
| Copies grow by one a second, and by half for each that ends; runs of 10 ms | 156 | 3.27 |
| The same at nice 10; under `SCHED_IDLE`; at nice 10 with runs of 20 ms | 148; 162; 150 | 2.16; 2.62; 2.36 |

The slower start did remove the first seconds from the tail, and cost about a sixth of the rate.

## Senders' turns against receivers' credits

Built later as variants, without [the loop over mounts' reports](job-latency-feedback.md). 27 namespaces on
32 cores, 3 to 5 GB, one run each; an idle read's p99 was 0.9 to 1.5 ms.

| Variant | MB/s | Reads' p99, ms | Longest call, ms |
|---|--:|--:|--:|
| **Both, pieces of 1 ms** | 175 | 4.0 | 15 |
| Both, 2 ms, and small pages in depots | 174 | 4.1 | 67 |
| Credits alone, 0.5 ms (2% steal) | 125 | 4.6 | 34 |
| Turns alone, 0.5 ms | 156 | 4.1 | 44 |

Turns alone do better than I had reasoned, because here the sources' links fill first; nothing would protect
a smaller destination tier. Both with 0.5 ms met a host with 15 to 40% steal in all three runs. In the
simulation those pieces lost 29% of a fast link, so they were not kept.

## Result

Three alternating runs against the first release; `docs/performance.md` has each. On separate machines the
worst ratio fell from 40-101 to 0.97-1.87 at 155-200 MB/s, and in namespaces from 18-30 to 1.9-2.2 at
184-188 MB/s. Without jobs, one run each gave 1,327 MB/s against 1,404.

## Open

- The simulation has 600 hosts and their jobs' bytes, but no mounts, devices or shards.
- On uncapped links, hosts with CPU steal still held rates of 51 to 86 MB/s for a whole run, against their
  peers' 200 to 400.
- With the source tier 84% full, 45 to 114 claims a run failed on a swap conflict, probably with compaction.
- One run with `--streams` gave 182 MB/s, at 3.44 against the first idle reference and 1.00 against the second,
  whose writes had a p99 of about 1 s without any migration.
- Routing around busy hosts was not tried.
