# Priority on the cores

**Problem.** Where only cores were scarce, migration beside jobs kept 15% of its rate and still missed 1.25x:
313 MB/s at 1.37x. Background threads had full weight, so a rate controller was the only protection, and a lower
rate changes how often a job waits, not how long.

Unless noted, figures are single runs of `bench.site --profile cores` on idle virtual machines with 32 EPYC
cores, 20 of them for storage hosts. They have 1,400 to 3,000 samples a class, and controls of 1.1 to 1.35, so the
benchmark calls all of them void: they show large differences only.

## A floor for the idle class

`SCHED_IDLE` had been [rejected](cpu-pacing.md) because it starves, also while it holds a lock, and because an
unprivileged thread cannot leave it.

| Option | Outcome |
|---|---|
| A fixed duty cycle at normal weight | Rejected on paper: any share above 1% shows in a p99, also when nothing starves |
| A canary thread | Rejected on paper: it wakes on the best core, whereas a starved thread sits on a busy one |
| A second, normal thread for each event loop | Rejected on paper: it cannot take over a handler in progress |
| **A watchdog that reads `schedstat` and boosts** | Chosen. It needs `RLIMIT_NICE`; without that, `SCHED_BATCH` with yields remains |
| The kernel's priority inheritance | It does not rank ordinary threads. `InheritingMutex` boosts the holder instead |

One process's boosted threads would starve another's, which would then boost too. So all watchdogs of a host
measure in the same half of each period, when none has boosted.

The first version boosted only below a share of 1%. With a load average of 130, a test's migration then missed its
limit of 120 s. I reasoned that other scheduling groups leave such a thread a few percent, and added a threshold of
20% for when the watchdog itself must wait. The test then took 58 s at a load average near 100, but the device
scheduler had changed in between, so the cause is not proven.

## Each change

The latency guard is off, and `--bandwidth-limit` sets the rate. Columns are p99 ratios.

| Variant | MB/s | Append | Rewrite | Create | Read | `stat` |
|---|--:|--:|--:|--:|--:|--:|
| `SCHED_BATCH` with yields, links unpaced | 1,429 | 1.74 | 1.85 | 1.50 | 1.92 | 1.33 |
| Idle class, no yields | 1,474 | 1.93 | 1.96 | 1.56 | 2.02 | 1.29 |
| The same, no limit | 1,727 | 2.63 | 2.38 | 1.92 | 2.19 | 1.35 |
| The same, a low limit | 525 | 1.20 | 1.15 | 1.13 | 1.91 | 1.00 |
| Also deletion in the idle class, an inheriting lock in the scheduler, new TLS records | 1,372 | 1.68 | 1.42 | 1.44 | 2.59 | 1.28 |
| Also yields | 1,436 | 1.36 | 1.49 | 1.34 | 2.66 | 1.42 |
| Also appends of 1 MiB and reads of 2 MiB, in place of 4 MiB | 1,420 | 1.19 | 1.40 | 1.19 | 2.59 | 1.31 |
| The same with Reno in place of BBR; not kept | 1,386 | 1.37 | 1.29 | 1.21 | 2.49 | 1.31 |
| Smaller transfers, connections in advance, the new device scheduler | 991 | 1.20 | 1.27 | 1.23 | 1.02 | 1.17 |

- **The idle class alone gained nothing** over `SCHED_BATCH` with yields, against my expectation. In traces, 0.5 to 1%
  of the wake-ups of depots' foreground threads still waited over 0.5 ms: behind `ksoftirqd`, and behind background
  threads that presumably were in long system calls or page faults. An `fsync` has roughly a dozen such wake-ups.
- Smaller transfers halved those waits, from 171 to 76 in 2.5 s. Without jobs they cost 4% more CPU time, so they
  apply only beside jobs.
- Yields are within the noise above. On a 12-core Xeon they cut the sum of long waits from 345 to 166 ms, and stayed.
- The reads' ratio did not depend on the rate. About 3% of a short run's reads were the first from a mount to a
  destination depot, and waited for a TLS handshake. A mount now connects when it learns of a swap.
- Waits for locks were under 10% of the long waits before `InheritingMutex`. It was not measured alone.

## The bound

`stat` touches no storage host, and runs on cores that do no copying. Its median rises 1.1x at 500 and at 1,000 MB/s,
and 1.25x at 1,400 MB/s, where its p99 is at 1.3x. The emulated hosts share memory, caches and the hypervisor's cores,
so no scheduling on the storage hosts can hold 1.25x at 1,500 MB/s on this machine. Only fewer cycles and memory
passes for each byte can ([TLS records](tls-records.md)). Separate machines have no such coupling, and were not measured.

## Priority alone against priority with the guard

I had planned to reduce the [latency loop](job-latency-feedback.md) to a guard against overload. Priority alone
reached 2.6x at full rate in the third row, and only a limit gave about 1.25x, so the loop stays. With its least
limit of 20 MB/s for each migrator, it gave 519 MB/s at 1.54x, in a run with 10 s of steal: it fell in the first
seconds, and grows too slowly for a run of 15 s. The least limit then became 40 MB/s, or 800 MB/s on this site, and [later](seeks-before-reads.md#measurements) 20 again.

## The demo

Two runs before the last changes gave, for the step from 6+3 to 10+4, 151 and 223 MB/s. Appends' p99 was 11 ms,
against 4.2 to 9.5 ms idle on mirror and 6.7 to 7.5 ms idle on 10+4; that of `stat` was 5.7 and 3.7 ms, against 2.6 to
3.7 ms. The ratios had been 2.7 to 6.4x and 3x. No run collapsed. I did not isolate either cause: the device's rate
controller is gone, and the transfers are smaller, but the runs had both changes. A local cluster's daemons have
separate sessions, so the idle class does little there.

## What remains

- Runs with 20,000 samples, against 1fbb2f0, and on separate machines. `system-exnode.slice` is untested under systemd.
- The loop should ignore a job's first second.
- A depot's foreground threads still perform the TLS handshakes of migrators.
- The locks of the depot's journal and of `AppendExecutor` do not inherit priority.
- Whether saturated writers still repeat appends that were only slow was not measured again.
