# What a lower rate buys on separate machines

## The question

On hosts of two cores whose network runs on those cores, how does the jobs' p99 depend on the committed rate of each host? That curve bounds every
controller. One machine cannot give it: its emulated hosts share caches, memory and a run queue, and it has neither a tunnel nor stolen time.
The curve is a property of one host, so 24 storage hosts are enough; 120 then confirm the result.

## Method

The step `windows` of `bench.breakdown.host` runs one job in cycles: 2 s paused, 1.5 s to start, 4 s running, 3.5 s to drain, and 2 s paused. Each cycle draws its
`exnode job limit` from a shuffled list. The depots had `foreground_slowdown_percent = 1000`, at which workers waited for the limit from jobs' latency 0 to 6% of the time.
There were 24 storage hosts of two cores with 120 depots, three metadata nodes and four or eight clients. Plain TCP carried 150 to 180 MB/s from each host.
Each row has six or seven cycles. These exploratory runs were stopped during their final verification, so only the jobs' own reads were checked.

## The curve

Ratios compare running with paused windows. Synced writes are appends, then rewrites.

| Link pacer | MB/s a host: copied; committed | Cores idle, % | Median: reads; synced writes | p99 of reads [90%] | p99 of synced writes | Worst control of those |
|---|---|--:|---|---|---|--:|
| Off; 1,400 calls a cell | 23; 25 | 60 | 1.12; 1.15 | 1.20 [0.79-1.77] | 1.64; 2.15 | 3.15 |
| | 45; 44 | 39 | 1.20; 1.36 | 1.53 [0.94-2.55] | 1.56; 1.41 | 1.42 |
| | 73; 50, without a limit | 16 | 1.37; 1.88 | 1.06 [0.86-1.56] | 1.39; 1.47 | 2.02 |
| On, at 01737f7d; 3,800 calls a cell | 20; 20 | 54 | 1.06; 1.21 | 1.10 [0.87-1.50] | 1.08; 1.10 | 1.17 |
| | 34; 33 | 37 | 1.23; 1.68 | 1.28 [1.09-1.58] | 1.35; 1.47 | 2.19 |
| | 42; 31 | 26 | 1.33; 1.65 | 1.44 [1.10-1.69] | 1.04; 1.05 | 1.77 |
| | 56; 20, without a limit | 9 | 1.62; 2.42 | 1.52 [1.37-1.99] | 1.22; 1.33 | 1.21 |

**The knee is between 20 and 34 MB/s for each host. The target of 54 costs about 1.5x, so no controller can reach it on these hosts.** Every row is void by its control, as stolen time sets the p99.
The medians are precise, and they rise with the rate in the same way. The two halves ran on different machines, so they do not compare the pacer.

Committed rates fall behind at high rates because a pause discards the orders in flight, which take 4 to 5 s. An uninterrupted job loses nothing.

## Where the added time goes

| Stage, median; p90, ms | Without migration | With it | Run |
|---|---|---|---|
| A job's append inside its depot | 0.6; 2.0 | 0.7; 2.9 | 18 MB/s a host |
| The same | | 0.7; 2.7 | All rates of the first half |
| The commit inside its shard | 2.3; 3.1 | 2.4; 4.0 | 10 MB/s a host |
| The whole `fsync` | 11.7; 15.7 | 12.7; 27.0 | The same |

Depots and shards explain about a tenth of what a synced write gains. The rest passes between the processes: in the tunnel, which has one queue and runs at normal priority on the same two cores,
and in stolen time. That is inferred from the remainder, not traced. A synced write meets that delay most, since two of its three round trips wait for the slowest of several depots.

Stolen time itself depends on the migration. In one run, one host lost 40 to 56% of its time whenever it had work, and 0 to 12% otherwise. The p99 of all synced writes was then 135 ms
against 22, at 8 MB/s as at 24. A lower rate for all hosts cannot help that. Only new segments that avoid such a host would, and nothing does that across migrators.

## What the uninterrupted runs showed

Each is one run on those 24 hosts, beside 600 calls a second. Only the first completed its final verification.

| Program | MB/s a host | What held it |
|---|--:|---|
| Before the speed changes, with the latency limit off by a nearly full disk | 18 | Two hosts' links stayed at 15 and 21 MB/s (H9), and every stripe waited for them. 2.35 bytes sent for each byte |
| New orders and pacer; first paired controller | 19 | It cut to 23 MB/s and never grew, since each noisy window halved its growth. 1.54 bytes sent for each byte |
| It starts at 80 MB/s; with two rejected changes of bursts | 11 | It took the handshakes of a job's first seconds for harm, and cut to 12 in one step |
| It judges the p90 by added time; with one of those changes | 10 | The throttled host above |
| It ignores the first 3 s, and at most halves | 23 | The limit, which grew from 15 to 34 MB/s. The p99 was 1.2 to 1.5 times the slower of the idle periods before and after, and 0.9 times for creates |

## Wrong guesses

- I blamed the pacer's credits for the first row, because the four hosts that I printed had high rates. The minimum over the hosts showed the cause.
- The first run overloaded its creates, at 30 a second in each client's one directory, and one metadata host lost 43% of its time. Later runs had fewer creates for each client.
- I expected smoother sending to buy more than a lower rate. Neither attempt at it changed a percentile.
