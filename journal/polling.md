# Latency of small operations: polling and wake-ups

**Problem.** On an idle machine a create took 1.7 ms and a 4 KiB append with `fsync` 1.7 to 2.1 ms.
Three concurrent syncs on that disk take 0.31 ms.

## Where the time goes

- A create is five FUSE requests (the parent's GETATTR, LOOKUP, CREATE, FLUSH, RELEASE), one query and
  one commit. An append is two requests, three depot appends and one commit. `tar x` makes five
  commits for a file, and `cp` two.
- A commit wakes about ten threads. A system call trace on a loaded machine showed 25 to 30 µs in the
  waker for each, and 30 to 130 µs for steps such as handling an acknowledgement or applying one entry.
- A profile of 16 writers of small files was flat: 31% in context switches and wake-ups, 15% in
  apply threads, 3.3 ms of CPU time for a file.
- A block trace showed that the kernel issues one cache flush at a time, so three logs or three
  depots on one disk wait for each other: 0.15 ms for one writer, 0.31 for three, 0.45 for nine. Without
  a journal, ext4 also writes the inode's block whenever a clock tick has changed its mtime. With
  the wake-ups, that is the rest of a depot's 0.55 ms.

## Variants

An otherwise idle 32-core virtual machine, one disk, syncs on, mirror, 0.7 s a cell, three runs in
alternation; lowest and highest. "Poll" is the limit of `AdaptiveWait`, with the number of runnable
threads above which it stops. "FUSE" is the number of spinning receivers and their limit. CPU is the
whole machine's, in cores, during the append row. Rows 2 and later apply followers' entries in batches.

| Poll | Yield | FUSE | Create, ms | Append, ms | Cores | Append x16, ms | Creates/s x16 | Stats/s x16 |
|---|---|---|--:|--:|--:|--:|--:|--:|
| None | No | 2, 100 µs | 1.73-2.01 | 1.72-1.95 | 1.6-1.7 | 3.6-4.0 | 5,349-5,980 | 22,139-25,041 |
| None | No | 2, 100 µs | 1.81-1.93 | 1.81-2.03 | 1.5-1.7 | 3.8-4.1 | 5,456-6,009 | 22,066-25,190 |
| None | No | None | 1.82-1.95 | 1.70-1.84 | 1.5-1.6 | 3.8-4.0 | 5,346-5,770 | 21,683-23,267 |
| None | Yes | 2, 100 µs | 1.66-2.01 | 1.69-1.98 | 1.6-1.7 | 3.8-4.1 | 5,678-5,901 | 23,200-24,090 |
| None | Yes | 6, 200 µs | 1.68-1.89 | 1.64-1.87 | 1.5-1.7 | 3.8-4.0 | 6,171-6,358 | 25,301-26,870 |
| 1 ms, 16 | No | 2, 100 µs | 1.65-1.92 | 1.73-1.97 | 1.6-1.7 | 4.2-4.3 | 5,263-5,570 | 24,410-28,981 |
| 0.3 ms, 24 | Yes | 2, 100 µs | 1.60-1.92 | 1.67-2.02 | 1.5-1.6 | 3.6-3.9 | 5,823-6,083 | 28,939-31,236 |
| 1 ms, 16 | Yes | 2, 100 µs | 1.18-1.62 | 1.43-2.06 | 1.6-3.5 | 3.4-3.8 | 5,737-6,766 | 26,766-31,914 |
| 1 ms, 24 | Yes | 4, 300 µs | 1.64-1.82 | 1.61-1.93 | 1.7-2.6 | 3.3-3.5 | 6,143-7,456 | 29,622-35,614 |
| 3 ms, 24 | Yes | 2, 100 µs | 1.10-1.21 | 1.33-1.76 | 14-15 | 3.7-5.8 | 4,342-7,578 | 27,062-34,271 |
| 3 ms, no limit | Yes | 4, 1 ms | 1.07-1.24 | 1.28-1.40 | 14-16 | 4.6-5.0 | 5,597-6,694 | 29,755-34,628 |

**Choice:** 1 ms, three quarters of the cores, with a yield, and 4 receivers for 200 µs while cores are
idle. It gains about 25% in creates and 45% in stats for 16 callers, and little for one caller.
Polling through a whole operation gains one caller a third, but takes 14 cores and slows 16 callers'
syncs.

## Wrong guesses

- **Polling alone.** The first version did not yield, and was slower than none. The trace showed the
  woken thread on its waker's core, waiting for the poll to end.
- **Followers' apply threads** were woken at most every 10 ms (commit "Apply a follower's entries in
  batches"). Rows 1 and 2 do not differ, so it was reverted. It returned later; see below.
- **The FUSE pool's mutex**, held during a wake-up, seemed to cap stats at 26,000 a second. Waking
  outside it changed nothing (22,139 to 25,041, on another machine of the same type).
- **Fewer cores.** Confining the cluster to 8 cores, without polling, gave 6,000 creates and 25,000 to
  26,600 stats a second, about 8% and 15% more.

## Shards per node

One run each on three nodes, with the first version of polling:

| Shards | Creates/s | chmod/s | Renames/s | Unlinks/s | Small files/s | Append x16, ms |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 6,686 | 8,841 | 6,396 | 7,991 | 2,296 | 4.2 |
| 4 | 5,466 | 8,156 | 6,478 | 8,034 | 1,959 | 4.7 |
| 16 | 5,223 | 5,345 | 3,843 | 5,034 | 2,114 | 4.4 |

Sixteen callers saturate no apply thread, and more shards mean smaller batches and more wake-ups.
The default stays 4, since one shard has one leader and one apply thread for all swaps;
`--meta-shards` selects another count.

## Polling through a whole operation

The choice above left one caller's `fsync` at 2.1 ms. It is bistable: a thread polls only if its waits
are under the limit, and they are over 1 ms as long as the others sleep. A trace of system calls,
wake-ups and block requests showed 60 to 110 µs from each wake-up to the woken thread's first system
call, and 25 to 60 µs in the waker.

Earlier comparisons had drowned in the drift of the virtual machine's host. These used one cluster
whose switches changed at run time, for 0.25 s a cell; medians of five rounds on 32 cores. Each row
adds to the one above. Cores are those busy during the one-caller append.

| Change | Create, ms | Append, ms | Cores | Creates/s x16 | Append x16, ms |
|---|--:|--:|--:|--:|--:|
| None | 1.71 | 2.69 | 2 | 7,721 | 2.96 |
| [Listing leases](fewer-commits.md) | 1.36 | 2.70 | 2 | 8,337 | 2.99 |
| Poll for 4 ms while a mount sends requests | 0.89 | 1.54 | 16 | 8,855 | 3.00 |
| One depot worker polls | 0.83 | 1.60 | 14 | 8,922 | 3.18 |
| Send up to 8 entries before the leader's own write | 0.89 | 1.50 | 17 | 8,783 | 3.27 |
| No announcement of the sync count (**not kept**: it detects rollbacks) | 0.82 | 1.75 | 17 | 10,090 | 3.19 |
| Followers apply in batches | 0.73 | 1.36 | 15 | 10,203 | 3.15 |

Only the first two changes are clearly outside the noise. The depot's poller and the early send each
remove a wake-up from the trace, and were kept for machines that do not poll the whole path and for
logs on separate disks. Later that hour, on a quieter host, the kept set gave 0.85 ms for the append,
14,024 creates and 16,170 renames a second, and 2.29 ms for 16 appenders.

The price is 15 busy cores on a machine that runs all 8 processes of the path, or two or three for each
process. Longer polling applies only within 20 ms of a mount's request, which leaders pass on to their
followers, so a migration alone does not cause it. It still stops when cores are busy.

On 8 cores (nine rounds, same method), by the limit on runnable threads:

| Polling | Create, ms | Append, ms | Creates/s x16 | Small files/s x16 |
|---|--:|--:|--:|--:|
| None | 2.16 | 3.61 | 4,253 | 1,407 |
| 1 ms, up to 6 runnable | 1.84 | 3.19 | 4,618 | 1,435 |
| **4 ms, up to 6 runnable** | 1.38 | 2.40 | 4,417 | 1,408 |
| 4 ms, up to 12 runnable | 1.21 | 2.71 | 4,104 | 1,332 |
| 4 ms, no limit | 0.96 | 1.84 | 6,179 | 1,117 |

Without a limit, pollers take the time that a saturated machine needs, so the limit stays.

### What is left

The steps of two consecutive traced appends, 1.6 ms in all, with polling (tracing slows each step):

| Step | µs |
|---|--:|
| Two FUSE requests, from and to the application | 155 |
| To the depots, and their page-cache writes | 160 |
| Depots' journals: three writes, three inode writes, two flushes | 540 |
| Replies; the commit to the leader and its followers | 185 |
| Raft logs: three writes, three inode writes, two flushes | 440 |
| Acknowledgement, apply, reply | 125 |

The inode writes, about 150 µs in a stage, come with every sync after a clock tick, because the disk's
ext4 has no journal. The second flush serves the writers that missed the first.

### Without gain

- **Direct writes to the Raft log.** Three concurrent 4 KiB syncs took 411 µs buffered and 414 µs direct
  (370 and 300 on another machine). A follower that catches up would then read from the disk.
- **One set of depots for all of a mount's small writes**, imitated by a tier of three depots: 6,431
  against 6,306 appends a second from 16 threads, and 4,063 against 3,815 small files.
- **One or two I/O threads** in each process: within the noise.
