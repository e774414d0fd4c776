# Streams, fragmented files and sockets

Unless stated, the figures are from two clusters that ran side by side on tmpfs, with a load average
of 80. Only their ratios mean anything.

| Change | Found by | Before | After |
|---|---|--:|--:|
| Extents that are close in a segment share a request. Read of 32 MiB rewritten in random 4 KiB pieces | One request for each extent | 143 MiB/s, 0.80 CPU-s | 499 MiB/s, 0.17 CPU-s |
| Reno on loopback and `SO_RCVLOWAT`, measured together. CPU-s to write 512 MiB, two runs | 22% of a writing mount's samples were wake-ups and BBR's pacing timers | 3.94, 3.44 | 3.59, 3.24 |
| The same, to read it; this build also skipped the GETATTR before each read | | 1.62, 1.54 | 1.26, 1.20 |

Three changes were not measured by themselves:

- Each depot had four channels and the mount four I/O threads, assigned in turn, so one thread
  received the reads of every depot. The order now rotates with the depot's ID.
- Shared segments have their own channel, so that an `fsync` does not queue behind a stream.
- A depot's journal grew by 256 KiB every 32 small syncs, each time allocating blocks. It now doubles,
  up to 2 MiB a step.

With all of these, on an idle machine with a disk and three alternating runs, one mirror stream wrote
664-879 MB/s against the baseline's 485-570. But the separate channel **failed** at its purpose: the
median `fsync` beside four mirror streams was 63-118 ms against the baseline's 23-32 ms (20 ms on 6+3,
one run). The guess, not checked, is that faster streams fill the disk's queue further. Other changes
to the depot lie between the two commits, so the cause is open.

Charging parity to the dirty limit is a bound, not an optimization. Page faults were 3% of a writing
mount's samples and `madvise` 0.5%, so jemalloc stays untuned.

## Page cache against `direct_io`

One run each on an otherwise idle machine with a disk, mirror, every byte compared. The page cache
columns had `allow_unchecked_reads`.

| | Page cache, 2 MiB read-ahead | 8 MiB read-ahead | `direct_io` |
|---|--:|--:|--:|
| Cold read, 1 / 8 streams, MB/s | 1,193 / 2,029 | 1,161 / 1,654 | 1,318 / 2,458 |
| Warm 1 MiB reads, MB/s | 1,908 | 2,065 | 1,319 |
| Warm 4 KiB reads a second | 633,759 | 602,229 | 4,612 |
| Cold 4 KiB reads a second, 16 threads | 23,299 | 26,529 | 27,502 |

The `direct_io` variant is one line in `open_handle`. It has the mount's read-ahead but no block
cache; with one, a warm read would still cost a request, about 20,000 a second (reasoned). It gains 10
to 20% on cold reads and loses shared `mmap`, so reads stay in the page cache. `O_DIRECT` bypasses it
for one handle.
