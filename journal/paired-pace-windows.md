# The migrators' rate from neighbouring windows

**Problem.** The [first controller](job-latency-feedback.md) counted requests that exceeded an old baseline. An idle p99 drifts by 2x, so it took drift for harm. On
[600 depots](time-breakdown.md), it stayed at its lower bound of 20 MB/s, and workers waited for it 68% of the time. On one machine, it gave 22 to 47% of the rate without jobs.

## What a lower rate buys on one machine

[A patch](patches/forced-migrator-rates.patch) for 78001b2f forced each migrator's rate in windows of 1.4 s, in a random order, while one job kept running. No copy was discarded, so the copied bytes are
those that were committed a few seconds later. This is `bench.site` on an idle virtual machine with 32 AMD EPYC cores, at 1,000 calls a second. Each profile pools three runs,
and each row has 12 to 16 windows, or 3,400 to 4,500 calls of each class. The rows without migration have twice that. Every byte was verified. There are no intervals.

| Profile | Limit, MB/s | Copied in all, MB/s | Read | Append | Rewrite | Create | `stat` |
|---|--:|--:|--:|--:|--:|--:|--:|
| Cores: p90; p99, ms | 0 | 0 | 0.83; 2.25 | 2.95; 4.28 | 2.86; 4.01 | 4.98; 7.0 | 0.66; 1.07 |
| Their ratios | 10 | 89 | 1.00; 0.93 | 1.03; 0.95 | 1.03; 0.99 | 1.04; 0.99 | 1.15; 1.16 |
| | 20 | 173 | 1.01; 0.93 | 1.04; 1.00 | 1.04; 1.02 | 1.05; 1.03 | 1.04; 1.11 |
| | 35 | 301 | 1.06; 1.02 | 1.08; 1.00 | 1.08; 1.09 | 1.08; 1.05 | 1.22; 1.23 |
| | 60 | **506** | 1.10; 0.98 | 1.14; 1.15 | 1.14; 1.23 | 1.14; **1.25** | 1.18; 1.20 |
| | None | 1,251 | 1.30; 1.18 | 1.29; 1.26 | 1.30; 1.48 | 1.33; 1.36 | 1.48; **1.68** |
| Hard disks: p90; p99, ms | 0 | 0 | 16.7; 27.2 | 3.27; 5.75 | 3.22; 5.74 | 5.71; 10.1 | 0.83; 1.36 |
| Their ratios | 10 | 85 | 1.03; 1.07 | 1.03; 1.00 | 1.02; 0.91 | 1.03; 0.87 | 0.96; 0.95 |
| | 20 | 188 | 1.17; 1.17 | 1.06; 0.89 | 1.06; 0.96 | 1.05; 0.87 | 0.99; 0.96 |
| | 35 | 281 | 1.27; 1.21 | 1.04; 0.89 | 1.02; 0.84 | 1.02; 0.82 | 1.00; 0.98 |
| | 60 | 452 | 1.26; 1.24 | 1.09; 0.98 | 1.09; 1.06 | 1.08; 1.02 | 1.09; 1.07 |
| | None | **913** | 1.24; **1.16** | 1.15; 1.12 | 1.15; 1.04 | 1.13; 1.03 | 1.10; 1.14 |

- **Cores.** The harm grows with the rate, and the knee is near 500 MB/s, a third of the rate without jobs. **No controller reaches 70% within 1.25x there.** The worst class is `stat`, which reaches
  no storage host and shares no core with one. The emulated hosts share memory, caches and physical cores.
- **Hard disks.** A lower rate does not help reads until it is under 190 MB/s: a read waits for the head's return, however little the migration writes.
- The ratios are too low by an unknown amount. Windows without migration contain the deletion of old copies, and the third run on disks lost 63 s to its hypervisor.
  In the first run alone, the worst ratio on disks without a limit was 1.33.
- Eight of the 20 migrators, those on the source's hosts, did nearly all the work.

[Separate machines](rate-and-latency.md) have their own curve.

## Options

| | Design |
|---|---|
| Old | Counts requests above an old baseline's p99 |
| **Pairs** | Pauses for a second when jobs seem slow, and lowers the rate only if several such pairs agree beyond their measured noise. It returns if the lower rate does not help |
| Guard | Priorities alone. The same pairs act only above 2x, and there is no initial limit ([patch](patches/pace-overload-guard.patch)) |

`tests/unit/meta_work/pace_simulation.h` has four classes of 200 requests a second, and hardware that allows 100 MB/s. The **knee** is the rate that slows every request by 25%. **Noise** scales each second's
latencies by the p90 that was recorded on 24 virtual machines, which varies by 10x. Cells are means of 12 seeds at 6c6df435: MB/s at the p99's ratio, in a job's first 30 s, and from 60 to 180 s.

| Case | Old | Pairs | Guard |
|---|---|---|---|
| No harm | 96; 94 | 97; 97 | 100; 97 |
| No harm, noise | **33; 31** | 86; 90 | 93; 93 |
| The same with 2,000 mounts | **22; 30** | 76; 91 | 88; 92 |
| The time after 6 s of harm at the start | 68; 94 | 96; 97 | 100; 97 |
| 1.4x at any rate over 16 MB/s | **23; 19** | 68; 92 | 100; 97 |
| Knee at 110 | 93 at 1.22; 93 at 1.22 | 77 at 1.19; 78 at 1.19 | 100 at 1.23; 97 at 1.23 |
| Knee at 70 | 71 at 1.27; 69 at 1.26 | 56 at 1.23; 54 at 1.21 | 100 at 1.37; 97 at 1.36 |
| Knee at 50 | 52 at 1.28; 50 at 1.27 | 48 at 1.28; 39 at 1.21 | **100 at 1.51; 97 at 1.50** |
| Knee at 50, noise | 18 at 1.13; 21 at 1.09 | **72 at 1.45; 51 at 1.37** | 92 at 1.51; 91 at 1.49 |
| Knee at 15 | 21 at 1.37; 20 at 1.34 | **34 at 1.98**; 21 at 1.39 | 62 at 2.33; 63 at 2.22 |
| Knee at 15, noise | 14 at 1.27; 16 at 1.25 | **39 at 2.17; 27 at 1.55** | 57 at 2.56; 51 at 2.14 |
| 5 ms more for 1% of the requests at 30 MB/s | 29 at 1.55; 22 at 1.18 | **42 at 1.68; 38 at 1.59** | 100 at 1.85; 96 at 1.84 |

The constants were tuned on these cases, and the noise has only 120 s, so the figures for pairs are optimistic.

The real system ran both on the curve's machine, at 55e7216a, once each, with 15,000 MiB. The ratio is the worst class's, in four or six windows of 3.5 s. The rate is that of a whole job of a second
data set afterwards, from its command to its end. Every byte was verified. **Each control is above 1.1, so these runs are void**, and show only large differences.

| Profile | Controller | Ratio [90%] | Control | Committed MB/s | That job's unpaired ratio |
|---|---|---|--:|--:|--:|
| Cores | Pairs | 1.29 [1.20-1.62] | 1.19 | 565 | 1.25 |
| Cores | Guard | 1.50 [1.43-1.66] | 1.66 | 983 | 1.58 |
| Hard disks | Pairs | 1.22 [1.17-1.31] | 1.11 | 581 | 1.43 |
| Hard disks | Guard | 1.40 [1.24-1.68] | 1.72 | 594 | 1.49 |

The guard's controls are those of `stat`; its other classes have at most 1.14. The old controller gave 337 and 380 MB/s in earlier, separate runs, at 70% of this load. In the runs with pairs, the limit rose to over 230 MB/s
during the windows, by the last fault below. Its fix, 6c6df435, has not run in this table.

**I kept the pairs.** The guard is faster, but it cannot hold 1.25x on scarce cores or on separate machines, and latency takes precedence.

## What it costs

The old controller erred towards a low rate. This one errs towards a high one wherever it lacks evidence.

- **The first seconds on weak hardware are worse than before.** The limit starts at 80 MB/s instead of 20, and the first decrease takes 7 s or more. The old controller halved the rate within 0.6 s of an overload, down to 4 MB/s. The limit
  persists between jobs, so the start recurs only after a change of shard 0's leader.
- **Under heavy noise, it does not hold 1.25x**, because the limit grows between two confirmations.
- **A delay that only 1 to 2% of the requests meet is held to about 1.6x in the simulation**, where the old controller reached 1.18. The old test of that case asserted 1.25x; the new one bounds only the rate.
- A slowdown of up to about 1.5x is accepted if a lower rate does not reduce it, although a far lower one might.
- A migration under 16 MB/s for each migrator is not judged, unless the limit has fallen before.
- Probes take 4 to 10% of the rate.

## What failed

| Attempt | Outcome |
|---|---|
| An unlimited start | With the knee at 15, the first 30 s had 2.0x against 1.77 in that version |
| A decrease only if the slowdown exceeds the target by 2.5 standard errors | Under noise it found too little: 48 MB/s at 1.76x with the knee at 15. It must now exceed zero by 3, and the target by 1.5 |
| The p90's own ratio | It matched the p99's on one machine and in the first curve of separate machines. In their second, reads' p90 rose 2.0x and 2.8x where the p99 rose 1.44x and 1.52x. The added milliseconds at the p90 predicted those within 0.11 |
| Halving the growth whenever a percentile seemed high | One of twelve always does. On emulated disks, the limit stayed at 22 to 26 MB/s for a minute, and on separate machines at 23 for 80 s. The simulation had only four percentiles, and missed it |
| Growth of 1% a second after a noisy slowdown | It held the simulated harm under noise at 1.24x instead of 1.37, and the rare delay at 1.33. But a wrong decrease then lasted for minutes |
| Two pairs for a p99, and decreases of 70% | In that run on disks, the p99 of writes was 2.4x in the job's first seconds. On separate machines, the limit fell from 80 to 12 MB/s in one step, during handshakes and the links' ramp. A migration's first 3 s are now ignored |
| Keeping every decrease in an overload | One host that its hypervisor throttled slowed writes sixfold, at 8 MB/s as at 24. A decrease below 20 MB/s now has to help. One above that still stays, since a delay can remain above the p99 while it becomes rarer |
| Taking over 6 MB/s for a migration | The coding of the jobs' own writes exceeds that. A paused job then gave no reference, and the limit grew unchecked |

## Not built

**A limit for each tier or host.** The harm on one machine was greatest in a class that has no tier. A tier that migration does not slow already lowers nothing, as its pairs show no difference.
But one harmed tier still slows a concurrent migration between two others, and **one slow host lowers every migrator's rate**, as on separate machines. Mounts would have to report by host, and the planner to avoid it.
