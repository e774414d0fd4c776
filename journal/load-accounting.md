# Load by user, and limits

## Problem

No metric or command said which user, job or client was loading the system, and nothing could slow one down.

## Options

All were compared on paper; only the last of each group was built.

| Where to count | |
|---|---|
| On metadata nodes and depots | Each request would have to carry a user and a job. Write-back merges several users' bytes, and latency there is not what the job sees |
| Prometheus labels for users and jobs | 4,000 users on 2,000 mounts make millions of series |
| **On mounts, reported to shard 0** | Chosen. The leader holds at most 3 reports of 64 samples for each mount |

| How to share a limit | |
|---|---|
| The whole limit on each mount | A job on 500 nodes gets 500 times the limit |
| Equal parts for the active mounts | One busy mount among many idle ones gets almost nothing |
| **A max-min fair share from the last reports** | Chosen. One number for each user serves all mounts |

The delay of one call is capped at 1 s. The kernel holds the directory's or the page's lock while the mount handles a request, so an
unbounded delay would stall other users and lease revocations.

## Cost

Two builds ran alternately, 13 times each, for 1 s per operation: one with the counters, the change feed and a project with quotas, and one without the three.
The cluster was on tmpfs and unthrottled. The machine had a load average of 105, so the ranges are wide, and a wait for a core hides part of any cost.

| Operations a second, median (range) | Without | With | Median of the paired ratios |
|---|---|---|---|
| create, 16 threads | 3,027 (2,217-3,677) | 3,023 (2,760-4,098) | 0.99 |
| chmod, 16 threads | 3,489 (3,244-4,788) | 3,404 (2,936-4,203) | 0.99 |
| rename, 16 threads | 2,983 (2,820-3,817) | 2,977 (2,677-4,174) | 0.96 |
| unlink, 16 threads | 3,056 (2,801-3,812) | 3,086 (2,850-4,179) | 1.03 |
| create, 1 thread | 335 (313-406) | 353 (268-381) | 0.99 |
| chmod, 1 thread | 474 (371-589) | 487 (434-535) | 1.01 |
| rename, 1 thread | 377 (268-437) | 396 (362-470) | 1.04 |
| unlink, 1 thread | 479 (357-514) | 471 (428-546) | 0.97 |

The comparison was repeated on an idle machine with 32 EPYC cores, with `bench.project_cost`: six alternating pairs, 0.8 s for each operation.
The build without the three lacks the call of `register_change_recorder` and the `LoadMonitor::CallScope` of the worker pool.

| Operations a second, median (range) | Without | With | Paired ratios |
|---|---|---|---|
| create, 1 thread | 1,520 (1,375-1,651) | 1,473 (1,357-1,528) | 0.994 (0.87-1.01) |
| chmod, 1 thread | 2,472 (2,118-2,694) | 2,286 (2,050-2,725) | 0.974 (0.77-1.19) |
| rename, 1 thread | 1,708 (1,422-2,061) | 1,672 (1,506-1,755) | 1.024 (0.79-1.06) |
| unlink, 1 thread | 1,930 (1,767-2,092) | 1,848 (1,640-2,193) | 1.001 (0.81-1.17) |
| create, 16 threads | 8,432 (8,306-8,655) | 8,420 (8,087-8,605) | 1.000 (0.97-1.01) |
| chmod, 16 threads | 9,781 (9,572-10,228) | 9,962 (9,463-10,232) | 1.013 (0.97-1.05) |
| rename, 16 threads | 8,543 (7,913-8,879) | 8,547 (8,392-8,795) | 1.003 (0.96-1.06) |
| unlink, 16 threads | 8,906 (8,623-9,164) | 8,663 (8,106-9,138) | 0.972 (0.91-1.06) |
| create, write and close, 16 threads | 3,474 (3,248-3,488) | 3,280 (2,918-3,396) | 0.954 (0.90-0.97) |
| open and read, 16 threads | 15,608 (14,737-21,777) | 15,335 (13,743-21,211) | 0.997 (0.63-1.37) |

Only the small writes lose in every pair. Each makes two records of the feed and two checks of the quota. The run also includes each shard's wait for
its first grant of bytes, which was not measured apart.

A third comparison followed the retained charges of tier quotas, on 12 cores of a busy machine. Six pairs of `bench.project_cost` gave medians of 0.95 for small writes and 0.66 for reads
(0.51-1.22); that row reads as many files as the previous one has written, so its two sides differ. With both clusters running and equal files, 25 pairs in alternating order gave:

| Operation | Median ratio (quartiles) |
|---|---|
| create, write and close, 16 threads | 1.00 (0.93-1.06) |
| open and read, 16 threads | 0.96 (0.84-1.08) |
| create, 16 threads | 0.97 (0.91-1.03) |
| create, 1 thread | 0.95 (0.84-1.10) |

These agree with the idle runs, but are too noisy to confirm 5% by themselves.

## What remains

- Small writes cost 4.6%, close to the target of 5%. The rows of one thread and of reads need more pairs to resolve 5%.
- A load that starts on many mounts at once exceeds its limit until their next reports.
- Page write-back of shared mappings is [limited only in part](bugs/PM4-limited-lock-holders.md).
- The dashboard's queries run against a real Prometheus in `tests/integration/test_load.py`. It has not been loaded into Grafana.
- 2,000 mounts were tested only as reports to the leader's table, in a unit test.
