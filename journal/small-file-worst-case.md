# Small files: uneven trees, a disk and a wide mix of calls

**Problem.** An independent, model-run test moved 24,000 files at 2,200 a second beside users, where the target is 50,000. The earlier figures
([small-file-limits.md](small-file-limits.md)) came from 2 million files in equal directories on tmpfs.

**Result.** The target is missed. On a disk, beside the wide mix, a job from mirrors moves 24,000 files a second in an uneven tree, and 11,000 if the tree holds a quarter
of each segment. Forced higher rates raise users' p99 beyond 1.25x.

`bench.small_files` now has random trees (`--layout`), overwritten files, a wide mix, and a case that moves each tree once from its mirrors.
"Idle" below is a machine with 32 AMD EPYC cores and one disk, which runs the whole cluster and users at 1,100 calls a second. "Busy" is 5 cores of a machine at a load average
of 150 to 550, with a fifth of those calls. All syncs were on. These runs checked the users' answers, but did not read all files afterwards.

## Where the time went

A temporary build logged each background command and claim. Busy, with the migrators' rate unlimited, for one job of 24,000 files. "After" has the first two changes below, and in the last column also the holding of orders, which was not kept.

| | Uneven, disk: before | After | Half of each segment, tmpfs: before | After |
|---|--:|--:|--:|--:|
| End of the scan, s | 3.56 | 1.88 | 2.25 | 0.84 |
| End of the job, s | 3.71 | 2.13 | 7.73 | 5.59 |
| Apply time of visits, ms | 73 | 41 | 91 | 45 |
| Apply time of single files' swaps, ms | 77 | 77 | 283 | 204 |
| All other apply time, ms | 25 | 16 | 15 | 10 |
| Mean share of the apply time, for swaps | 0.037 | 0.039 | 0.036 | 0.037 |
| A swap's mean wait for admission, ms | 174 | 207 | 641 | 535 |
| Files that were swapped singly | 31% | 31% | All | All |
| Their orders | 54 | 17 | 27 | 18 |
| The copies' time in waits for the shard, in two jobs | 24 of 29 s | 5 of 11 s | 73 of 75 s | 46 of 46 s |

**The machines waited for one shard's admission.** Most of such a tree lies on one shard, so there is no distribution over shards: the busiest is the tail. The job's
length is that shard's apply time divided by its share. The earlier benchmark had spread its files over four shards, and swapped nearly all with their segments.

**The limit.** Idle, a file costs the leader 1.8 µs in a segment that is swapped whole, and 6.9 µs singly: 5.5 for the swap, 1.1 for the visit and 0.2 to end the task.
One apply thread without users thus allows 550,000 or 145,000 files a second. 50,000 single swaps need a third of it.

## What a higher share costs

[A build with switches](patches/small-file-share-curve.patch) forced each share in shuffled windows of 0.7 s, during continuous jobs on 48,000 files with the migrators' rate unlimited.
The reference is the windows that admitted nothing. The p99 column is the range over seven classes of calls, each with 370 to 2,900 samples. Idle, one run for each group of rows.
The rates are derived from the apply time used.

| Swaps | Share | Files/s | Mean p90 ratio | p99 ratios |
|---|---|--:|--:|---|
| Single, disk | 1/32 | 13,000 | 1.10 | 1.00 to 1.18 |
| | 1/8 | 18,000 | 1.17 | 1.15 to 1.65 |
| | 1/4 | 28,000 | 1.27 | 1.31 to 1.77 |
| | 1/4, in rounds of 2 ms and commands of 64 files | 26,000 | 1.21 | 1.25 to 1.47 |
| Single, tmpfs | 1/32 | 14,000 | 1.18 | 1.06 to 1.32 |
| | 1/8 | 42,000 | 1.46 | 1.43 to 2.30 |
| | 1/4 | 65,000 | 1.87 | 1.84 to 2.61 |
| | 1/4, in rounds of 2 ms and commands of 64 files | 72,000 | 1.71 | 1.63 to 2.28 |
| Single, disk, windows of 2.5 s | `ShareController` | 12,000 | 1.09 | 1.00 to 1.26 |
| | The same, tolerating 0.6 ms more | 17,000 | 1.21 | 1.19 to 1.38 |
| Whole segments, disk | 1/32 | 29,000 | 1.08 | 0.82 to 1.33 |
| | 1/8 | 35,000 | 1.09 | 0.95 to 1.37 |
| | 1/4 | 19,000 | 1.09 | 0.94 to 1.19 |

**Wrong guess.** `ShareController` steers the p90, and a swap command lasts longer than its allowance, so it cannot settle above a share of about 0.1. I expected that users' p99
of 2 to 17 ms would hide those waits, and that a looser controller would triple the rate. It does not: the p99 rises at least as much as the p90. Even reads slow down, which
wait for no command, so the copies and the three replicas probably harm users through the shared cores and disk too. The controller is near the knee, and stays.

## Changes

| Change | Gain |
|---|---|
| **`RecordCache`.** Reads from RocksDB were three quarters of a swap's handler, although the leader had just read the same records to plan the order. The format version alone took 6% of the apply threads | Busy, the swaps of 24,000 files took 204, 271, 184 and 217 ms against 283, 327, 257 and 284, alternately. One pair on the uneven tree showed no gain. It takes up to 16 MiB of a node's budget for write buffers |
| **A scan descends first.** Each level of a tree had been a round, with its own end, and its files were scattered over the pages | 7 or 8 commands end scans instead of 25 to 33. A visit costs 1.9 µs instead of 3.4, busy, with the cache; the two were not separated |
| **No retry delay.** A file with bytes in two segments waited 1 s if one segment's swap ended while its other bytes were being copied | In the one trace that showed it, the job's last swap was at 0.89 s and its end at 1.70 s. The fix has a unit test, and was not timed |

With these and the new controller of the migrators' rate, three alternating busy runs on half of each segment gave 4,555, 6,567 and 5,444 files a second against 2,972, 3,958 and 3,755.
The copies' waits for that rate fell from 32 to 39 s to 1 or 2 s.

A cache of immutable snapshots needs no invalidation, and changes no format. Summaries in the swap command, as for [visits](file-summaries.md), would have helped the followers too, but only swaps.

| Tried and not kept | Why |
|---|---|
| Holding orders during a scan until 2,048 files wait for no segment | Half as many orders, but 9,056 files a second against 11,427, in one busy run each |
| `segment_swap_min_files = 128` | 15,045 against 9,326 on slowly written files, and 15,038 with 48. But each such segment has its own synced fragments, which would cost hard disks more seeks and keep segments small. That cost was not measured |

The changed schedule also exposed a fragile check in the simulation: only seed 15 covers an eviction, and its faults could postpone that beyond the run's end. Long runs now wait for it.

## What stands in the way

- **Single swaps** reach 1.25x at 13,000 to 17,000 a second on this machine. 50,000 need a swap that writes no record for each file, such as a segment with two layouts. That is a new format.
- **A job on a quarter of each segment reads nearly all of it**, since gaps of up to 16 KiB are read too. Its copies spent 20 of 26 s waiting for the migrators' rate, which starts at 80 MB/s.
- **Whole segments** did not use even a share of 1/8. The likely causes are fixed: a round of 8 ms for each level of the tree, and `SlowStart`, which adds one claim a tick although these
  orders have 1 to 5 MB. Counting its claims by bytes was not tried.

## J62, and what the fixes since cba6541 cost

For 1,500 serial calls each of create, cold read, `chmod`, `rename`, synced append, synced rewrite and `unlink`, the requests to shards and depots, the log syncs and the mount's
reads and writes were the same as in cba6541, within 4%. Two migrations of 1 GiB had equal claims, and up to 6% more depot requests and log syncs. CPU time differed by
-7 to +20% for the calls, and the migrators' by +4 and +26%, in one busy run, which does not resolve such differences.

The point reads that [call-regressions.md](call-regressions.md) blamed are now cached. Three alternating busy runs after a restart, in µs; the last column includes other changes:

| | 1fbb2f0 | cba6541 | With the cache |
|---|---|---|---|
| Applying a batch, mostly synced appends | 188, 161, 170 | 319, 216, 216 | 212, 140, 122 |
| A cold layout | 53, 65, 62 | 59, 69, 71 | 52, 55, 50 |
| A cold lookup | 47, 55, 53 | 57, 66, 65 | 65, 69, 62 |
| Cold reads a second, 8 threads | 2,096, 1,817, 1,896 | 1,927, 1,790, 1,803 | 2,561, 2,555, 2,939 |

Lookups are still slower, and synced writes were not timed from end to end on an idle machine. Snapshots still slow the migration of overwritten small files: -36% ± 28% in four busy pairs.
Their segments are swapped file by file, so that is the first obstacle above.
