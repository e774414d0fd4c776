# A rate from what mounts feel

**Problem.** Links were held at a fixed share of their capacity, and devices by their own part of a request.
Nothing measured the promise itself, so where cores or a shared switch were scarce, nothing backed off.
On tmpfs tiers the jobs' p99 was 1.5 to 2 times idle's.

## Where the loop closes

| Option | Outcome |
|---|---|
| Each depot, from the latencies that mounts report to it | Rejected on paper. At 1,000 operations a second a depot sees one slow request in 1.5 s. Each stripe then waits for the unluckiest of nine random walks |
| Each shard, from heartbeats | Rejected on paper. A shard without claims would take another's migration for its baseline |
| Each mount judges its own requests | Rejected on paper. It has a quarter of the samples here, and cannot know when nothing migrates |
| **Shard 0 pools histograms and sets one rate** | Chosen. One harmed tier slows all migration, which is the price |

## What to measure

- Single RPCs until the reply's arrival were stricter than operations: they omit the client's wake-ups,
  and included lease renewals that no job waits for. Only blocking calls count now, until their thread runs.
- With one allowance for all kinds, writes held tmpfs tiers at the least limit: 39 MB/s at 1.14x. A synced
  write is half of an `fsync`, and with twice the allowance the same row gave 131 MB/s at 1.21x. Reads were
  also charged one by one in that second run.
- I briefly believed that 10% of reads were slow in a run at 1.11x. The count included the final verification.

## The controller

Cumulative sums detect an excess of slow requests, and cap what one stall adds. In the simulation, a fixed
decrease of 20% took 80 s to converge at 80 requests a second, so the decrease follows the excess.

The first version could settle anywhere above 4 MB/s. Beside a run on machines with CPU steal that it did not
control, it asked for 13 MB/s while 20 gave 1.13x, as the baseline drifts by more than migration adds. Hence
a least limit of 20 MB/s, below which only an overload leads.

## Queueing delay against mounts' reports

Alone is the pacing of links and devices without this loop. One run each, of 13 to 31 s; MB/s at the worst ratio.

| Set-up | Alone | With the loop |
|---|---|---|
| Links of 400 Mbit/s, namespaces on 32 cores | 175 at 3.35 | 157 at 1.79 |
| Throttled tiers on tmpfs, 32 cores | 330 at 1.73, at a fixed rate | 131 at 1.21 |

Reports alone cannot replace the links' pacing, as an order at line rate fills a queue at any mean rate. On 27
two-core machines with nothing capped, no pacing at all gave 590 MB/s at 2.66, paced links 266 at 1.56, and
20 MB/s a migrator 151 at 1.13.

## Result

With the [hints](layout-hints.md) and [yields](cpu-pacing.md), at e5581f5; MB/s at the worst ratio. Two of the three
runs on capped machines used an earlier build of the same change.

| Row | Before | After |
|---|---|---|
| Links, namespaces | 184-188 at 1.9-2.2 | 164-174 at 1.27-1.62 |
| One shared disk, 32 cores | 146-238 at 1.6-2.1 | 137-190 at 1.11-1.18 |
| Links, machines (four cores before, two after) | 155-200 at 1.7-1.9 | 183-185 at 1.24-1.47 |
| 200 IOPS, the same | 277-337 at 1.4-1.9 | 216 at 1.23 |
| Nothing capped, the same | 421-495 at 1.4-2.05 | 213 at 1.48 |
| Throttled tiers on tmpfs, 32 cores | | 93-264 at 1.37-1.58 |

The single run of 131 at 1.21 on tmpfs did not repeat, so the doubled allowance is too generous there. Commits are
asynchronous and therefore not reported; timing whole operations in the mount would need no such factor.

## Open

- In namespaces an idle read's p99 is 1.1 ms, so 1.25x allows 0.3 ms: half of one piece's time on the link. The
  tail has peaks at the links' two probes and at the job's first connections, and the least limit keeps the
  loop from going lower.
- A drain, or the repair of single fragments, waits for a worker that a limited copy holds.
- Streams' throughput is not a signal.
- The simulation has 2,000 mounts, but one kind of request and no depots.

## A test that depended on the disk

`test_migrators_have_a_limit_only_while_jobs_run` failed once in CI, and its output was lost. We suspected the lower least limit, but the test
accepts any limit. It had two unstated preconditions instead: a limit needs 20 requests a second, and every tier must have 10% free.
On a file system that stalled for 0.25 s at a time, its job of synced writes stayed below that rate, and the test timed out after 120 s.
It timed out in the same way on a file system that was 94% full. Its
cluster is now in memory and has a fixed capacity; the job and the assertions are unchanged.

## Replaced

The baseline drifted by more than migration added, and [neighbouring windows](paired-pace-windows.md) have replaced it.
