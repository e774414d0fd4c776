# Detecting a stalled depot

## Problem

A paused depot must cost at most 0.5 s. A killed one resets its connections, but a paused one gives no
signal. Meanwhile a throttled tier under load legitimately takes longer than 0.5 s a request, and a
hedge of a 10+4 read costs ten more reads, so hedging by latency would multiply an overload.

## Options

| Option | Assessment |
|---|---|
| Fixed timeout a request | Reasoned only: every request hedges once the queue exceeds it |
| Multiple of recent latency | Reasoned only: under load the threshold exceeds 0.5 s, when pauses matter most |
| Token bucket of hedges | Reasoned only: a paused depot needs many hedges at once |
| **Silence of the channel** | Chosen. The interval between replies stays short however long the queue is |

The threshold is three times a moving average of that interval, at least 200 ms for reads and 250 ms
for appends. The waiting thread checks it every 20 ms, so no request has a timer. A writer gives up a
depot only if the policy can be placed without it.

## Measurements

Local cluster on tmpfs, two mounts, 32 cores shared with other work (load average 35 to 75), so all
figures are noisy. Nine clients, three for each default policy, checked every byte: 4 KiB append with
`fsync`, rewrites of up to 6 MiB with `fsync`, and 64 KiB direct reads. One depot of each tier at a time
was stopped or killed for 1 or 3 s. No throttle; one run each; no operation failed.

| Longest operation | No fault (5 s) | SIGSTOP (25 s) | SIGKILL (25 s) |
|---|---|---|---|
| Append | 19 ms | 284 ms | 68 ms |
| Rewrite | 42 ms | 313 ms | 176 ms |
| Read | 24 ms | 211 ms | 32 ms |

With the default throttles, 128 direct readers of 4 MiB saturated the archive tier at a mean latency
of 668 ms, and **no read was hedged**. Sixteen streaming writers met one depot that was judged stalled
without an injected fault, which cost 16 repeated uploads and no error.

## What went wrong

The first unit tests served their fake depots on the client's own I/O threads. Under ThreadSanitizer
some appends then took long enough to count as stalls, and three tests that expected no error failed.
The fake depots now have their own threads, and tests of the reader write without an alternative
placement.

## A congested network

On 32 and on 128 virtual machines that all wrote at full speed, one `write` failed with EIO in two of
three runs. A stream meets a new depot every 64 MiB, so no channel had learnt a longer threshold than
250 ms. Each mount judged 10 to 25 appends stalled for each GiB. A batch that waited behind the others
and met four such verdicts within 20 s was dropped as if its tier were down.

| Change | Reason |
|---|---|
| Bulk appends wait for twice the longest recent silence of any depot | Congestion is a property of the path, not of one depot. A silence above twice the threshold is ignored, so a paused depot does not slow the next detection |
| A stall is `kBusy`, which is retried for 15 times `write_timeout` | A verdict needs an alternative placement, so it never means that the policy cannot be met |

Afterwards the mount that I watched judged 0 or 1 appends stalled for each GiB, and no write failed in
any run. Writes on 32 hosts went from 787 to 921 MB/s (one run each, with other changes between).

My first reading was that the repeated uploads added 60% to the traffic, and the commit message says
so. That was wrong: I had counted two copies for a mirror, which has three. They added about 6%.
