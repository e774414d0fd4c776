# Small files: where the time goes at 2 million files

**Problem.** A job moved 68,916 files a second beside users and 425,086 without them ([file-summaries.md](file-summaries.md)). The
migrators' rate was the suspected limit, and no run had more than 600,000 files.

## Method

One data set of 2 million files (5.1 GB in 1,060 segments) on an idle 32-core AMD EPYC machine, with the cluster and the users of
`bench.small_files`. A temporary build logged each background command, each order and each interval of `PaceController`. It alternated
with one whose migrators had no rate limit. Each row is one migration, which began after 22 s of users alone. The users stopped
after 45 s. No bytes were verified, and the ratios have no control.

## The limit

The four leaders need 1.9 µs of apply time for a file: 1.3 for its visit, 0.3 to end its task, 0.2 for the segments and 0.1 for the 1.7% of
files that go one by one. With all of their time, that would take 1 s. The copies alone ran at about 900 MB/s, which would take 5.6 s. So
**the limit is about 5.6 s**, and 100,000 files a second allow 20 s.

## Where the time went

| Migration | Rate limit | Seconds | Files/s beside users | Scan ended on each shard, s | Last swap on each shard, s | Worst p99 ratio |
|---|---|--:|--:|---|---|---|
| Job | Controller | Over 45 | About 15,000 | 9.1, 10.0, 12.5, 13.5 | After the users | 1.37, create |
| Job, small cache | Controller | Over 45 | About 16,000 | 17.9, 18.9, 20.0, 21.7 | After the users | Void: a slow idle phase |
| Rule by age | Controller | Over 45 | About 16,000 | 40.1, 42.4, 42.7, 47.5 | After the users | 1.39, create |
| Job | None | 15.9 | 126,075 | 10.4, 11.4, 12.0, 12.1 | 13.8, 15.2, 15.3, 15.9 | 2.19, create; a busy host |
| Job, small cache | None | 32.4 | 61,912 | 20.2, 30.3, 32.0, 32.1 | 20.5, 30.4, 32.0, 32.2 | 1.51, create |
| Rule by age | None | 27.7 | 62,731 | 18.2, 22.5, 26.9, 27.2 | 18.2, 22.5, 27.1, 27.4 | 1.72, `ls -l`; others to 1.33 |

The first three rates are derived from the bytes swapped. The small cache was 244 MiB.

| Share of the time of the segments' orders | Job, controller | Job, no limit | Small cache, no limit | Rule, no limit |
|---|--:|--:|--:|--:|
| Sum, s | 625 | 147 | 146 | 48 |
| Waiting for the migrators' rate | 94% | 0 | 0 | 0 |
| Waiting for the shard to admit and apply the swap | 1% | 21% | 85% | 60% |
| Reserving, reading, coding and writing | 4% | 79% | 15% | 40% |

| Cores in use | Users alone | Job, controller | Rule, no limit |
|---|--:|--:|--:|
| Metadata nodes' I/O and log threads, and mounts; they poll | 13.7 | 11.9 | 12.0 |
| Apply threads, three replicas | 0.7 | 1.0 | 1.3 |
| Scans, planners and RocksDB's compactions | 0.4 | 0.9 | 1.4 |
| Depots and migrators | 0.3 | 0.7 | 0.5 |

The depots are on tmpfs, so no time is a disk's. **The machines waited**, for two controllers in turn:

1. `PaceController` stayed at its floor of 20 MB/s. It counted 0.92 to 1.05% of the queries as slow with no migration at all, which is
   [a bug](bugs/listings-hold-migration-at-floor.md). The earlier 68,916 must have escaped it, perhaps because its smaller tree had another mix of queries.
2. Without that limit, the copies follow the scan within 0.4 s, and the scan waits for its share of the apply time. That share was 0.035 to 0.06,
   except on the busy host, whose slow baseline allowed 0.17. At 0.05, four shards have 0.2 s a second, or 105,000 files at 1.9 µs. Visits cost 1.8 to 2.2 µs in
   those runs, and the shards' ends lay up to 12 s apart. Each node chooses its own share, which is the likely cause of that tail.

The runs also showed that a rule [deferred an eighth of its files](bugs/rule-pass-with-stale-backlog.md).

## What the change gained

Listings now have their own baseline. One run of each version, with 412,000 files, half the users' rates and 12 cores of a loaded machine:

| Version | Slow queries without migration | Limit at the end | Job, files/s |
|---|--:|---|--:|
| One baseline | 0.88% | 34 MB/s | 12,823 |
| Listings apart | 0.09% | None | 72,553 |

Raising the tolerated share by the baseline's own slow share would also have worked, and was not built: it would have loosened the guard for reads too.

At 2 million files, the final code ran at 24,169, 58,743 and 73,417 a second ([figures](../docs/performance-small-files.md)). A job took 27 to 34 s,
except for the one from mirrors, which took 138 s. Without users it took 4.4 to 4.7 s, so the limit above is too high: it came from the
short ends of the traced runs.

| Time of the copies, s | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Waiting for the migrators' rate | 2,112 | 683 | 588 |
| Waiting for the metadata nodes | 195 | 183 | 95 |
| Depots and transit | 26 | 20 | 81 |
| Computing | 17 | 18 | 18 |

**So the fix did not free the first migration**, and the rate is still what copies wait for most. That job's p99 ratios were below 1, so the controller
was probably wrong again. My guess is that users' creates change when their directory gets a coded policy, which outdates a baseline of 20 s. It was not traced.
The local pair above moved between two codings.

## The half rule

Its 6,279 files a second were the same floor. A file counts as its 2.4 KB, the unselected 2.4 KB that are read with it and 2 KiB for its range, so two
migrators at 20 MB/s move 5,900 a second. On the loaded machine, it averaged 6,455 with listings apart, and 2,350 without, in a run that other load disturbed. So
that gain is not established. The limit left its floor only after 16 s, and the rule then reached 14,500 a second.

A swap of one file costs the leader 8.2 µs, and compaction moved another file for every four. At a share of 0.05, **that allows about 16,000
a second**, whatever the migrators' rate. 50,000 need a swap that writes no record for each file, such as a segment with two layouts.

## What stands in the way

- **The visit.** Its profile is flat. Of the apply threads' time, visits take 31%, and gets that reach RocksDB 15%, half of them for the format version. No
  single change would gain a fifth. Deciding for whole pages would ([file-summaries.md](file-summaries.md)), but that is a new design.
- **Two controllers spend one allowance.** When the rate fell, the share rose to 0.1, and 0.6 to 1.2% of the commands stayed slow at any rate, against 0.3 to 0.6%
  without migration. `PaceController` then slows the copies for delays that they may not cause.
- **Its start.** One slow verdict while the rate rises sets the limit to that rate, and about 13 calm seconds then raise it from 20 to 120 MB/s. Even without
  migration there were 2 to 8 such verdicts in 12 s, before the fix.
