# What holds the migrators' workers beside jobs

**Problem.** With `foreground_slowdown_percent = 1000`, `bench.site --load 0.7` had given 446 MB/s on emulated disks against 816 without jobs, and 612 against 1,548 on scarce cores.
The goal is 70%. We assumed that this setting removes the limit from jobs' latency, and looked for the cause in small transfers, yields and the device scheduler.

## Where the workers wait

An otherwise idle virtual machine with 32 EPYC cores; mirror → 6+3 with TLS and syncs; 700 calls a second; one uninterrupted job for each row, timed from its command to its end.
The program had the earlier rate controller and link pacer, and switches that it read at run time. All bytes were verified. **These are single runs, and the machine lost 11% of its
cores' time to its host, probably most of it in the rows marked \*.** The waits are mean numbers of workers, from `exnode_migrator_copy_seconds_total`. The source hosts have 32, and the others 48.

| Cores, 15,000 MiB | Committed MB/s | Steady MB/s | Limit | Compute | Read: depot; transit | Append: depot; transit | Off the source hosts | Appends' p99, ms: before; during; after |
|---|--:|--:|--:|--:|---|---|--:|---|
| No jobs | 1,676 | 1,720 | 0 | 18.2 | 3.2; 7.7 | 0.5; 7.7 | 6.3 | |
| Jobs, 1000% | 996 | 1,280 | 3.2 | 2.8 | 2.4; 13.6 | 0.2; 28.1 | 21.0 | 3.3; 7.0; 3.5 |
| No limit at all | 1,211 | 1,450 | 0 | 5.5 | 2.1; 11.0 | 0.2; 17.8 | 6.5 | 3.1; 5.9; 3.5 |
| Also no link pacer | 1,393 | 1,400 | 0 | 20.9 | 4.9; 5.6 | 0.1; 1.5 | 3.7 | 3.2; 5.7; 3.7 |
| Also transfers of 4 MiB and huge pages | 1,620 | 1,660 | 0 | 17.2 | 5.3; 5.7 | 0.2; 2.7 | 2.2 | 3.0; 6.1; 3.8 |
| Also no priority at the device\* | 1,357 | 1,410 | 0 | 17.7 | 2.8; 7.7 | 0.2; 4.5 | 3.3 | 7.9; 12.5; 3.6 |
| No jobs, again\* | 1,259 | | 0 | 18.2 | 2.4; 6.7 | 0.3; 6.1 | 3.3 | |

| Disks, 12,000 MiB | Committed MB/s | Steady MB/s | Limit | Compute | Read: depot; transit | Append: depot; transit | Off the source hosts | Shared queues detected |
|---|--:|--:|--:|--:|---|---|--:|--:|
| No jobs\* | 531 | | 0 | 7.3 | 0.4; 1.9 | 19.4; 1.1 | 0.6 | 87 |
| Jobs, 1000% | 587 | 820 | 2.5 | 1.3 | 0.6; 3.9 | 21.2; 4.7 | 3.8 | 0 |
| No limit at all\* | 234 | | 0 | 2.4 | 1.8; 16.3 | 11.2; 32.3 | 33.4 | 95 |
| Also no link pacer\* | 589 | 730 | 0 | 4.6 | 0.4; 1.0 | 24.1; 2.2 | 2.5 | 0 |

Waits for metadata were at most 0.1 in every row.

| Cause, largest first | Evidence | Outcome |
|---|---|---|
| Stolen time passes for a shared queue, and the link pacer holds a low rate | 234 against 589 MB/s; half of the workers' time in the transit of appends | [The pacer](link-pacing.md) was changed |
| 1000% is still a limit. It starts low, and a migrator with any limit read only one batch ahead | 996 against 1,211 MB/s, of which these are not separated | The read-ahead is [fixed](#reading-ahead-under-a-limit) |
| A short job is mostly its start: the limit, the pacer's 3 s, the shards' slow start, and on disks small first orders | On disks, the rate took 8 s to reach 800 MB/s, of a job of 21 s | Left. It does not grow with the job |
| Transfers of 1 MiB and small pages | 1,393 against 1,620 MB/s | Left. The gain is as large as the noise, and [they lowered the p99](idle-class.md#each-change) at equal rates |

These were not causes: copies that jobs' writes made obsolete, at under 0.5% of the bytes in the quiet rows; the reservation at the device, at 3 overdue pieces on cores and 59 on disks;
and probably yields, with 27 of about 7,000 samples in `do_sched_yield` itself. In a profile of the storage cores, workers used the same time beside jobs as without, for a fifth fewer bytes, and depots' disk threads 43% more, with the jobs' own requests.

**Without a limit, the rate is at 72% on cores. On disks, 587 MB/s is 72% of the earlier 816, and the steady rate equals that figure. Cores miss the latency goal at those rates:** synced appends have 1.5 to 2 times
their p99 after the job, in every quiet row. The source hosts' seven cores are then fully used. The kernel runs with `preempt=none`, so we suspect that jobs wait for background threads' system calls; a trace on six shared cores was too
distorted to confirm that. On disks, reads had a p99 of 32.6 ms against 32.9 after the job.

## Reading ahead under a limit

One batch was meant to make reads follow the limit. But each read acquires its tokens before it is sent, so three follow it as well, and the appends leave in batches of three reads anyway.
The mode is deleted. One worker, a source with `added_latency = "40ms"`, 256 MiB on tmpfs, beside jobs, under a limit that grew from 80 MB/s; alternating runs:

| Batches ahead | MB/s |
|---|---|
| One | 39; 39; 39 |
| **Three** | 61; 81; 82 |

The latency is exaggerated to isolate the effect. The gain on `bench.site` was not measured by itself.

## A stripe at a time: rejected

On separate machines, jobs seemed to wait behind the 9 MiB that a worker appends at once. [A patch](patches/stripe-at-a-time.patch) sends one stripe at a time while the limit delays the reads.
`bench.site --profile links` on six cores, without TLS, at a forced 12 MB/s for each migrator and 250 calls a second; one run each:

| Link pacer | Appends | MB/s | Synced appends: p50; p90; p99, ms | Shared queues detected |
|---|---|--:|---|--:|
| Off | **9 × 1 MiB** | 83 | 10.7; 27.7; 44 | 123 |
| Off | 9 × 256 KiB | 90 | 10.8; 27.1; 52 | 11 |
| On | **9 × 1 MiB** | 79 | 4.7; 7.9; 14 | 8 |
| On | 9 × 256 KiB | 50 | 4.5; 8.0; 17 | 1 |

No percentile changed. TCP's window probably bounds the queue, not the batch, and the link is busy for the same share of the time. Shorter bursts also hide the queue from the probes.

## Swaps without a worker

At 600 depots, workers [waited 25 to 38% of the time](time-breakdown.md#what-stands-in-the-way-of-twice-the-limit) for their swaps' admission. A finished copy needs only its claim, its reservation and its
swap requests, so `SwapExecutor` now sends those on another thread.

| Bound | Assessment, on paper |
|---|---|
| None | A shard whose throughput is the limit would collect swaps until they time out after 30 s |
| One for the migrator | One slow shard would take all of it |
| **One swap for each worker on a shard, and 32 in all** | A shard's queue at most doubles. Pending swaps count as claims, so free workers prefer other shards |

Beyond the bound the worker sends the swap itself, and only that counts as a wait for metadata. `tests/regressions/jobs/test_delayed_swaps.py` shows the overlap and the bound. The gain in throughput was not measured by itself,
because one machine has no such waits.

## What remains

- A pause discards the current copies, up to an order for each worker. Swapping their written parts needs an expiry of claims that differs from a cancellation.
- In the job at 587 MB/s, each disk made 22 seeks a second for appends, 5 for buffered writes such as checksums, 4 for syncs and other small writes, and 5 for reads. Merged appends thus averaged 3 to 4 MiB rather than 16.
- The shards' slow start counts an order of 1 MB like one of 100 MB, which slows jobs of small files in their first seconds.
