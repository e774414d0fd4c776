# Applying commands: replies, batches and admission control

**Problem.** A shard applies its log on one thread, so a backlog of swaps delays every rename and
chmod behind it (F3). Each command also pays for being applied exactly once (I8).

## Stored replies

A reply for each sequence, trimmed by the client's lowest open sequence, costs a put and a delete for
each command plus a session update, and one slow cross-shard command blocks the trimming (reasoned).
Slots, as in NFSv4.1, cost one get and one put and leave no deletion markers. They were chosen.

## Admission control

`meta_benchmark --directory /dev/shm`: three nodes in one process, four shards, 4 million inodes, TLS,
synced log on tmpfs. A synthetic swap is two gets and one put, in batches of 256, with 32 batches
outstanding for each shard. One client sends single commands beside them. The 32-core machine had a
load average near 60 from other work, so the tails are mostly scheduling. Three runs:

| Background load | Swaps/s | Command p50, ms | Command p99, ms |
|---|---|---|---|
| None | | 0.76, 0.76, 0.82 | 1.2, 6.3, 6.5 |
| Straight to the log | 347k, 229k, 266k | 60, 168, 126 | 292, 257, 241 |
| 1 ms budget in flight (chosen) | 278k, 169k, 182k | 2.6, 3.4, 3.2 | 7.7, 31, 24 |

One run on the shared disk gave 86k swaps/s with the budget (p50 10.6 ms, idle 1.5 ms) and 266k
without it (p50 115 ms). One client with 512 calls outstanding reached 31k to 67k commands/s and 108k
to 203k queries/s on tmpfs.

So at saturation foreground latency is **not** within 1.25x of idle. One batch is always in flight,
and a foreground command waits for it. A profile of the apply threads is flat RocksDB work (memtable
search, comparisons, allocation). Debian's build also has its sync points compiled in.

## Tried and removed: a pause after each batch

The commit "Pause background commands while a shard is contended" paused for twice a batch's apply
time. Alternating runs with 2 million inodes, at a load average that rose to 118:

| Variant | Swaps/s | Command p50, ms | Command p99, ms |
|---|---|---|---|
| No pause | 131k, 47k, 49k | 5.4, 21.6, 22.1 | 32, 84, 84 |
| Pause | 50k, 24k, 39k | 3.1, 16.8, 9.7 | 31, 129, 72 |

The median improves, but the p99 is still one batch, and the swap rate falls by 20 to 60%. It was
removed. The comparison deserves a repeat on a quiet machine. [Swap throughput](swap-throughput.md)
lowered the p99 by making a batch cheaper instead.

## A share that follows users' latency

**Problem.** A fixed quarter of the apply time gave 50,000 swaps a second, at 3x to 9x users' p99.

**Bound.** A file costs the cluster 65 to 105 µs of CPU time, so 50,000 a second take 3 to 5 cores. On
an 8-core machine whose users already take 4, that rate and a p99 within 1.25x exclude each other.

**Method.** Three 8-core AMD EPYC VMs (A, B, C), each with a whole cluster on one disk: 3 metadata
nodes, 4 shards, real syncs. One stored set of 1 million files of 256 bytes is migrated once, scan
included, under the users of `bench.live_tiering --scenario swaps`. The ratio is the worst class's p99
against the slower of two idle references of 20 s. These runs verify no bytes. Steal time is given where
it exceeded 1%.

| Admission | VM | Swaps/s | p99 ratio | chmod p99, idle → migrating, ms |
|---|---|--:|--:|---|
| Fixed 1/4 (6163211) | B | 64,965 | 6.46 | 6.3 → 34.7 |
| | B, 2.5% steal while idle | 82,766 | 2.98 | 10.0 → 29.9 |
| | B, 3% steal | 46,774 | 3.88 | 11.8 → 43.8 |
| | A, 7% steal | 37,004 | 2.47 | 19.5 → 41.8 |
| **Controller**, alternating with those | B | 14,857 | 1.40 | 4.8 → 6.5 |
| | B | 13,864 | 1.40 | 5.8 → 7.9 |
| | B, 10% steal, 16% while idle | 11,086 | 1.20 | 23.0 → 24.4 |
| | A, 13% steal | 11,696 | 1.88 | 21.0 → 36.1 |
| Controller | C | 11,853 | 1.63 | 6.5 → 10.6 |
| Fixed 1/12 | B | 23,583 | 2.35 | 5.9 → 11.6 |
| Fixed 1/32, the floor | C | 7,110 | 1.42 | 6.8 → 9.4 |

**The target of 1.25x is still missed**; the 1.20 only reflects a slow reference. The benchmark itself,
with 100,000 files and every byte verified, gave 10,551 a second at 1.38x. All rows but the first four
include the paced scan and the end of a batch before a background command; those were not measured alone.

The controller steers the 90th percentile, because a node sees about 100 commands a second. The p99
grows faster than that, and an allowance below 1.15 was not measured. A first floor of 1/64 gave 2,993
swaps a second at 1.22x (80,000 files). With it, and with 2 ms charged for an operation not yet measured, a
migration of 512 MiB under jobs ran at 258 to 427 MB/s against 489 to 659. The final values gave 404 to 426
against 272 to 362, on another VM and with other changes to the data path.

### Flushes and compactions: tried and not kept

The slowest operations cluster in bursts of 0.3 to 3 s, at about the times when all twelve replicas fill
their write buffers. I guessed that spreading the flushes would remove them. One run each:

| Variant | p99 ratio at 1/12 | Swaps/s without users |
|---|--:|---|
| None | 2.35 | 95,968; 75,573 |
| Table builders sleep 2 ms after each 0.5 ms, unless the store falls behind | 2.28 | 61,888; 59,039 (3% steal) |
| That, and a random flush threshold for each buffer | 2.29 | 72,105; 69,719 |

The bursts stayed. The sleeps do not reach the insertion of a buffer into the memtable, which is the next
suspect. Nice 19 for flushes and compactions gave 2.47x against 4.35x, but that run happened to have a
quarter of the compaction work, so it proves nothing.

## Swaps of staged bytes

An isolated range of a hot file rewrites a page of up to 128 extents, so it now counts as eight small
files. In the 3 s in which the bytes of 30 s of jobs are coded (tmpfs, 8 cores, the four pairs of runs with
an undisturbed idle reference), apply batches above 3.2 ms numbered 2, 1, 1 and 0 before, and none after.
An effect on the p99 of appends was within the noise: 6.7 to 9.6 ms before and 7.4 to 20.6 after, against
idle references of 4.4 to 7.8 and 5.1 to 12.4.
