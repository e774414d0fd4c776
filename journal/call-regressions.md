# Five calls that were slower than in release 1fbb2f0

**Problem.** Appends with `fsync` measured 11% slower, paused synced writes 15%, cold reads of small files 10%, extending writes 30 to 35 µs
against 22, and the median of `stat` twice as slow. No cause was known.

**Method.** For each call we counted requests from the servers' metrics and system calls with `perf record`, and compared CPU profiles. The machines
have no instruction counters. "Idle" below is a machine with 32 cores, Linux 6.18, one disk and no throttle. "Busy" is 3 or 4 cores for each cluster, on tmpfs,
at a load average above 300, with the versions running at the same time; no thread polls there. All syncs were on.

## `stat`: no regression

The benchmark had given this version 17,000 files and the release 8,000. A `stat` needs a request once the file's lease has ended, and the median doubles when
that holds for half of them. With equal data sets, busy, the medians in µs of successive 10 s were:

| Files | 1fbb2f0 | This version |
|---|---|---|
| 8,000 | 369, 227, 200, 220, 552, 568, 448, 329 | 402, 229, 210, 241, 551, 666, 443, 367 |
| 17,000 | 242, 206, 245, 553, 498, 533, 614, 507 | 243, 233, 239, 593, 573, 502, 586, 542 |

The requests for each `stat` rise from about 0 to 0.8 or 1.0 in both. That is probably also why its p99 doubles about 40 s after the jobs start.

## Synced writes: one more request

Each `fsync` sent `confirm_index` beside its position sync. That is the only added round trip, and it costs most on cores that do not poll.

**Wrong guess: the witnesses.** That request starts three synced writes on depots if the last replica lags: 1.0 for each `fsync` on an overloaded disk. A build
made it wait up to 1 ms for the replica first. That left at most 0.09 when idle, but gained nothing beyond the noise, and could add that wait to the tail. It was dropped.

| Idle, appends a second | Before | With that wait |
|---|---|---|
| 1 thread | 559, 583, 615, 615 | 565, 597, 623, 587 |
| 16 threads | 3,266, 3,369, 3,230, 3,443 | 3,180, 3,606, 3,635, 3,373 |

**Chosen.** A trace showed that the last replica often answers before the leader has applied the entry. The leader now marks such a reply, without holding it,
and the mount answers its own `confirm_index` for that index. The requests for each `fsync` fell from 1 to 0.24, 0.37 and 0.62, busy. Holding the reply was
rejected by reasoning: the position sync could start only after it.

| Busy, median of a synced append in µs | 1fbb2f0 | Before | Now |
|---|---|---|---|
| Beside the default jobs | 6,663, 2,715, 1,702 | 8,499, 3,504, 1,955 | 8,256, 3,257, 1,827 |
| Alone, with one second of tracing | 13,537, 3,133, 2,264 | 10,348, 3,553, 2,529 | 13,714, 3,538, 2,357 |

The column "Now" includes the next change. So only a part of the gap is closed, and the change was not timed on an idle machine.

**What remains.** Idle, one appender was as fast as in the release (591, 568, 558 against 579, 595, 556, with the dropped wait), and 16 were 5 to 11% slower.
Their commits take 1.34 ms instead of 1.22, and the depots did background reads in that row, which the release's did not. We did not separate these two.

## Extending writes: a check of the descriptor

To [match the call with the request](caller-inspection.md), each such write also follows `/proc/TID/fd/N`. That costs 3.5 µs and must stay. Opening, reading and
closing `/proc/TID/syscall` cost 6.6 µs, and a read of an open file 2.2. The mount now keeps 32 of those files open.

| Idle, writes of 4 KiB a second | Runs |
|---|---|
| 1fbb2f0 | 13,731, 14,551, 16,396 |
| Before | 13,165, 12,687, 12,500 |
| Spinning instead of sleeping while the caller still runs (dropped) | 13,502, 13,065, 12,244 |
| That, and a prototype with one open file for each worker | 14,990, 14,560, 15,311 |

## Cold reads of small files: not fixed

Idle, the release read 12,533, 12,294 and 12,234 files a second, and this version 11,575, 11,438 and 10,861. Requests and system calls are the same, and busy, so is
the CPU time. Idle, a lookup takes the shard 19 µs instead of 13, and a layout 22 instead of 14. The largest new items in its profile are point reads in RocksDB,
probably of absent records, and the table of [observations](intent-claims.md), together about 3% of its samples. Neither has a contained fix.
