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
