# Memory passes of a migrated byte

## Problem

Re-encoding mirror → 6+3 cost 3.3 CPU-s/GB on disk against a target of 2, and reached 3.5 GB/s on
tmpfs against 6.6. Profiles are from an 8-core AMD EPYC virtual machine with AVX-512 that ran the whole
default cluster. Its host was shared, and totals drifted by 30% between minutes, so only neighboring
runs compare. All costs are CPU-seconds for each logical GB.

| Step, before | Bytes touched | Cost |
|---|--:|--:|
| Send: zero fresh socket pages, copy, TCP | 2.5 | 0.85 |
| Receive: copy | 2.5 | 0.26 |
| CRC32C: source, migrator twice, destination | 5 | 0.32 |
| Coding | 1.5 | 0.12 |
| File system calls | | 0.31 |
| Heartbeats, renewals and Raft ticks: 0.3 to 0.5 cores whatever the rate | | 0.6 at 690 MB/s |
| The rest: wake-ups, system calls and code that runs with cold caches | | 1.0 |

The last two rows were a surprise. Copies were expected to dominate.

## How to send

Four pairs of threads on loopback, 1 MiB messages from 128 MiB of huge pages, one run:

| | GB/s | Sender | Receiver |
|---|--:|--:|--:|
| TCP, `send` | 11.5 | 0.29 | 0.15 |
| **TCP, `vmsplice` and `splice`** | 15.4 | 0.08 | 0.19 |
| TCP, `sendfile` from tmpfs | 13.0 | 0.20 | 0.18 |
| Unix socket, `send` | 11.0 | 0.28 | 0.22 |
| Unix socket, `vmsplice` and `splice` | 20.7 | 0.05 | 0.14 |

Page references also spare the copy on a real network card, but only without TLS (reasoned).
`MSG_ZEROCOPY` copies on loopback. Unix sockets would save another 0.2 s/GB on one host only, and
would bypass the packet filter with which the fault tests partition a local cluster. `sendfile` needs
the page cache, which migration bypasses, so it would help only tmpfs.

The kernel reads the pages after `splice` returns, on loopback until the peer's `read`. So the peer
acknowledges such frames, in a field of every header. The pipe is created for each call (0.02 s/GB):
closing it drops what a full socket refused, and idle pipes would use up a user's quota of pipe pages.

## Each change

| Change | Gain by itself | Holds across hosts |
|---|---|---|
| Zero-copy sends | 3.46, 3.46 → 2.99, 3.18 | Without TLS |
| The source leaves the CRC of a background read to its receiver | CRC in depots 0.16 → 0.09 | Yes |
| Appends of 2 / 4 MiB instead of 1 | Destination depots 1.00 → 0.92 / 0.69 | Yes |
| Adaptive appends and zero-copy for a mount's unaligned writes; only the size was switched, two runs | Mirror, 8 streams: 454, 464 → 552, 579 MB/s; the mount 2.1 → 1.5, depots 4.0 → 3.1 | Yes |
| Coding and CRC in runs of 32 KiB | **None** with coding first (0.20 → 0.20), since it then takes the cache misses. The prefetching CRC now goes first; that gain is below the noise | Yes |
| One wake-up for each MiB of a frame, not for each 256 KiB and the last packets | Not measured alone | Yes |
| TLS records go to the send buffer without a memory BIO | Within the noise: a writing mount 4.6-5.1 → 4.3-5.0, with other changes between | Yes |

Larger appends double a migrator's memory, from 270 to 490 MB with eight workers. On a virtual machine
that returns free memory to its host, first touching it cost more than they saved in a 3 GB job:
destination depots 1.11, 1.43 → 1.60, 1.57, in runs that also had more steal time.

Touching the pool's pages when it maps them was wrong: a peer could then claim memory by announcing a
payload. Only a disk read touches its buffer in advance.

Fixed 4 MiB appends were not built into the product. On a slow link they would exceed the stall
timeouts, and under pacing the 700 ms after which a request stops waiting (reasoned).

## Together

Commit `3171b72` against `a66c97b`, alternately, on a dedicated 32-core EPYC without AVX-512:

| | Before | After |
|---|---|---|
| Disk, 4 GiB: CPU-s/GB | 4.13, 3.87, 3.96 | 3.13, 2.74, 2.62 |
| MB/s | 510, 422, 379 | 838, 414, 875 |
| `fio`'s limit, MB/s | 1,847, 1,214, 1,240 | 1,151, 1,213, 1,172 |
| tmpfs, 8 GiB: MB/s | 2,350, 3,303, 3,581 | 3,698, 4,620, 4,942 |
| CPU-s/GB | 10.1, 7.6, 7.0 | 7.1, 5.1, 5.0 |
| tmpfs with `huge=within_size`: MB/s | | 3,966, 4,896, 4,667 |

The first run of each also paid for the first touch of the machine's memory.

Streams through a mount, `3171b72` (one run) against `83b9999` (two), with many other changes between,
in MB/s with 1 / 8 streams. `fio` wrote 4,762 MB/s before the first and 3,420 and 3,059 before the others.

| | Before | After |
|---|---|---|
| Mirror, write | 951 / 936 | 925 / 1,054; 862 / 1,086 |
| 6+3, write | 1,254 / 1,655 | 1,082 / 1,569; 1,151 / 1,825 |
| Mirror, degraded read | 918 / 2,404 | 1,111 / 2,261; 1,260 / 2,134 |
| 6+3, degraded read | 880 / 2,538 | **754** / 2,631; **684** / 2,797 |
| Mirror over TLS, write; 8 cores, three runs each | 481-504 / 328-344 | 520-545 / 551-599 |
| The same, cold read | 907-1,032 / 1,156-1,338 | 854-1,019 / 1,038-1,205 |

One 6+3 stream reads more slowly than before, also with all depots up. The later wake-up is not the
cause: 832 and 1,070 MB/s with 256 KiB, 928 and 1,088 with 1 MiB. The largest item in a profile was page
faults of the buffers that the mount now caches, 0.6 s/GB.

Two more ideas for stream writes gained too little, in one run each. Device writes of 4 MiB instead of 1
gave 8 streams 10%, but would quadruple the queue ahead of a first `fsync`. Syncing every 32 MiB instead
of 16 gave nothing.

## What remains

**Disk.** Its queue stays at about 40 requests, so it is saturated. After 1.5 s, depots start to free
the three old copies, and the file system discards them. In a trace of the device, reads then fell from
about 850 to 450 MB/s. Discards alone ran at 3.6 GB/s, which is 0.83 s for each migrated GB, and `fio`'s
limit has none. Deferring them beyond the end of the job would improve the benchmark and no sustained
rate, so it was not done.

**tmpfs.** It adds a copy from the source, and zeroing and a copy at the destination: about 13 bytes
of memory traffic for each byte (counted, not measured). On another machine of that type, 32 processes
copied 38.6 GB/s, which then allows 5.9 GB/s. Huge pages gain nothing, so page allocation is
not the limit. Writing on the receiving thread would keep 3 of them in the cache, but a real device
would block that thread.

On virtual machines that return free memory to their host, a first touch cost 2 to over 15 s/GB, and
decided every tmpfs and page cache figure. Touching memory just before a run did not reliably help.
