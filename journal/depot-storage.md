# Depot storage: small syncs, streams and restart

All figures are from `depot_benchmark` on a 32-core KVM guest with one virtual disk (ext4 without a
journal), no throttle, real syncs, clients in the same process. The machine was shared (load average 5
to 25), so differences under 30% mean little. Variants ran alternately, three times each.

## Small syncs

A user's `fsync` waits for a 4 KiB append and sync on each mirror. The disk's floor is one synchronous
overwrite: 0.16 ms for 8 KiB with `dd oflag=direct,dsync` in the same minute.

| Design | 1 writer: syncs/s, median | 32 writers on 32 allocations: syncs/s, median |
|---|---|---|
| Sync the allocation's file, then record its length in the journal | 716-827, 1.14-1.30 ms | 6,645-6,902, 3.9 ms |
| Copy the bytes to a recycled journal (chosen) | 1,287-1,731, 0.53-0.61 ms | 15,126-17,366, 1.5-1.7 ms |

A 4 KiB read through the same threads took 0.22 ms, which is mostly four wake-ups of idle cores. So a
sync costs that path plus about two, not one, of the disk's overwrites; the rest is not yet explained.
The threshold of 128 KiB was reasoned, not tuned: writing that much twice costs less than the two
further syncs. The journal grows in 256 KiB steps because zeroing it at start would write 19 GB for 600
depots.

## Streams

The expectation was that direct I/O would win on CPU and latency, and the first version used it. Nine
depots each took 1 MiB appends to 64 MiB fragments, beside one writer of synced 4 KiB appends. CPU
time includes the clients.

| Mode | GB/s | CPU-seconds/GB | Slowest small sync |
|---|---|---|---|
| Buffered, synced at the fragment's end | 1.68-2.37 | 2.9-4.3 | 182-271 ms |
| `O_DIRECT` | 1.20-1.53 | 1.8-1.9 | 28-43 ms |
| Buffered, writeback started at once, 2 MiB outstanding (chosen) | 2.38-3.58 | 1.9-2.1 | 44-70 ms |

A second series gave 1.93-2.60 GB/s against 1.26-1.39 for direct I/O. The guess that direct I/O
suffered from 4 KiB pages was wrong: huge pages gave 1.14-1.48. The likely cause is that it keeps only
one write per stream in flight. With a single stream the three modes gave 0.98-1.64, 0.81-1.11 and
1.05-1.19 GB/s, and a p99 of the small sync of 22-23, 3.6-4.0 and 5.1-7.1 ms.

Write-through also needs no alignment and leaves fresh data cached for readers. Its cost is the deeper
device queue. Under any mode, nine unpaced streams on one shared disk take the small sync from 0.5 ms
to tens of milliseconds; a depot cannot see its neighbours' queues, so migrators must pace themselves
by `DepotLoad`.

With glibc's allocator, direct streams used 2.9-3.5 CPU-seconds/GB; the table is with jemalloc
preloaded, as in the `exnode` binary.

## Index

Lease renewal needs every allocation's length right after a restart. A header in each file, or the
file's size, would cost one inode read per allocation, and a header would need a second sync after the
data (reasoned, not built). A separate log of 24-byte states opened 1,000,000 allocations in 0.41 s
with 27 MB of heap (tmpfs, one run). Each record has its own checksum and a file without a record is
kept, so a corrupt index cannot make the depot delete data.

## Priorities

A FIFO throttle would hold a foreground request behind an 8 MiB background transfer for 70 ms at
120 MB/s, so the throttle lets the foreground preempt. On tmpfs at 250 MB/s with four saturating
migration streams, which got 230 MB/s, 4 KiB reads had a median of 0.25 ms and a p99 of 0.6-2.9 ms;
without streams and throttle, 0.06-0.18 ms and 0.3-0.9 ms (load average about 50).

Answering cached reads on the I/O thread removes one of the four wake-ups. The medians were 214-230
microseconds before and 45-242 after, in separate series, so the gain is within this machine's noise.

An idle depot in a local cluster had 4.2 MB of anonymous memory and 9 threads, and used 0.4% of a core
with a 5 s lease period.
