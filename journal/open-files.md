# Hundreds of thousands of open files

## Problem

One user's 290,000 open files, or 100,000 and a failover, stalled a mount until it was evicted. Reading
the code showed four costs that grew with their number. They were not measured separately.

- Every 100 ms, the timer thread checked every open file. Above 262,144, that scan also evicted the records
  that it looked for.
- A lapse leased all files again at once, and the I/O thread posted a task for each reply. That delayed
  the heartbeats, which caused the next lapse.
- A shard evicts grants above 196,608, and the mount took each one again with a call of its own.
- A new leader acknowledges changes after 1.26 s, whether or not every file has its lease again.

## Options

| Option | Verdict |
|---|---|
| Refuse opens above some 50,000 | Rejected: a local file system allows far more, and a failover would still race |
| Pace the renewals and enlarge the tables | Rejected: stays available, but serves old sizes until the renewals reach a file |
| Tell the mount of every change on the shard | Rejected: one user's files would make every other user's commit wait for that mount |
| One lease on ranges of inode IDs | Chosen: a failover needs one call for each shard, and the shard stores 32 KiB at most |

Files that were created together have adjacent IDs, and later files lie beyond all ranges, so few changes
wait needlessly. A change that reaches the new leader before the watch does would be missed; the leader
therefore remembers its term's first changes, and revokes them when a watch resumes.

With watches, on a 32-core machine with a load average above 100, another user's `fsync` kept succeeding
beside 320,000 open files, with no eviction. With 100,000 open files and a killed leader, all 960 sampled
reads were current.

Wrong guess: that 4,096 active files were too few for the second cost. On that machine a mount with 3,686 of
them was still busy minutes after a pause, with 128 invalidation threads and late heartbeats. Now one task
filters each batch, and only outdated files get a task of their own.

## Other resources

| Resource | Before | Now |
|---|---|---|
| Directory handles | Each kept up to 1,024 entries with records: 622 MiB for 3,000 handles | No records, and 64 MiB for all. Offsets are the shard's cookies, so an eviction costs one call |
| Lock waits | One user could take all 2,048, and another's wait then failed | A share by user |
| Handles, request threads | No limit by user; threads never exited | A share by user; idle threads exit |
| Unlinked open files | All scanned every 200 ms | Only those just closed. A report still lists them all |
| Held locks | 8,192 for each file, stored by the shard | Unchanged: the mount keeps one record for each owner and file |

A timeout on each thread's wait does not shrink a pool, because notifications rotate among the idle threads.
A thread exits when the pool has had a spare one for 10 s.
