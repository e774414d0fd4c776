# Snapshots that do not pin a tier

## Problem

The trash covers removed names. It does not cover `O_TRUNC`, an overwrite or a `chmod -R`. A snapshot that copied extent maps would keep each byte
where it was: after a migration, the site would store the new 6+3 copy and the old three SSD copies. At 2 PB a week, that fills the SSD tier.

## Design

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Decision | Chosen | Rejected |
|---|---|---|
| Scope | The whole file system | A tree: a file does not know its ancestors, and a hard link has several |
| Old records | The first change after a snapshot copies the inode, entry bucket or attribute list to the key (snapshot, key) | A RocksDB checkpoint: it is not replicated, and its extents would not follow swaps. The key (key, snapshot): a deletion would scan the records of all snapshots |
| Old bytes | A write *moves* the extents that it replaces to a hidden version inode. Other ranges read through to newer versions and the live file | Copied extent maps: each swap would have to update every copy, or leave the old tier pinned |
| A deleted file | The same as a truncation to 0 | Keeping the inode: it would also keep the bytes that were written after the snapshot |
| The cut | Drain the transactions, pause users' commands on all shards, and then cut and resume each shard | The backup's cut numbers: they pause nothing, but leave transactions half applied, and can keep a marker file without the data that was saved before it |
| Where the pause is | In the replicated state, with a timeout in log time | In the leader's memory: a new leader would not know of it |
| Deletion | The shard passes each record to the previous snapshot, or drops it if that has its own | Reference counts: each creation would have to touch every record |
| Serving | A query names a snapshot, and runs on a `Reader` that merges the old records with the live ones | A `.snapshots` directory: the inode ID has no field for a snapshot |

Each byte keeps exactly one reference, so `live_bytes`, repair, compaction and swaps need no change. A swap of the live file moves the bytes
of all snapshots that share them. A version inode is an ordinary file without a name, so rules can cool it.

The trash fits this design without special cases: a file in the trash has link count 0, so no snapshot of that time can reach it, and none keeps
its bytes. The trash's own records are not part of a snapshot.

## Mistakes

- The first coordinator told the shards to delete a cut as soon as its last proposal had failed. That proposal can still be committed by the next leader, so the catalog could have
  listed a snapshot that no shard had. Review found it before any test ran. An abort is now a log entry.
- A deleted snapshot first answered `ESTALE`. A mount takes that for a removed directory, and so listed each one as empty, without an error. The test of the mount found it. It now answers `EIO`.
- Five of 250 simulated runs reported two refusals for one change of policy. The oracle had counted a commit that a pause delayed as examined; the product was right.

## The cut on slow disks

The first cut paused all changes for the pause's own commit and until every transaction had ended, within a fixed 180 ms. With commits of over about 60 ms it could never succeed.

| Option | Outcome |
|---|---|
| Only a longer timeout | Rejected by reasoning: every write would wait for the 4 to 10 commits of the drain |
| A drain that delays only new transactions, then a committed pause | Rejected by reasoning: a write would still wait one or two commits |
| The same, but the leader replies once it has *proposed* the pause | Chosen. Only the order in the log matters, and a nonce lets the cut detect a lost proposal |
| No drain: a transaction that was decided before the cut also applies its later hops to the old records | Not built. It alone would spare renames between shards, but each hop would have to patch several snapshots' copies |

Creation now succeeds with syncs of 150 ms, and a change on one shard shows no delay at any speed ([figures](../docs/snapshots.md#speed)). A rename between shards can take twice its usual time, so it exceeds 250 ms from syncs of about 20 ms on.
The redesign also found [a race](bugs/snapshot-with-half-a-transaction.md) in the first cut.

A wrong guess: renames first seemed to stall for 900 ms. The benchmark ran four on one mount, whose kernel runs one rename between directories at a time.

## Measurements

An early run showed migration at 80 MB/s without snapshots and 39 MB/s with them, at equal files a second. The benchmark also migrated the jobs' new files of 16 KiB, and thousands of those were added while it created the snapshots.
It now leaves them out.

Runs of 8 s on a shared machine then gave 64 to 533 MB/s without snapshots and 41 to 370 MB/s with them. `bench/paired_cost.py` therefore alternates short runs on two clusters. That resolves the jobs' latencies to 2%,
but migration beside jobs only to about 20%, since its pace follows the noise in their latency.

| Files | Jobs | Pairs | Load average | Median MB/s without, with | Mean change |
|---|---|---|---|---|---|
| 5,000 of 512 MiB | No | 15 | 186 | 620, 1,609 | +118% ± 33% |
| 5,000 of 512 MiB | Yes | 5 | 179 | 127, 211 | +61% ± 26% |
| 5,000 of 512 MiB | Yes | 2 | 98 | 64, 58 | -17% ± 59%; the jobs were 3% to 113% slower |
| 20,000 of 64 MiB | No | 28 | 127 | 217, 266 | +14% ± 14% |
| 20,000 of 64 MiB | Yes | 14 | 55 | 99, 63 | -38% ± 18% |

The gains are unexplained, so these rows do not show that the larger files meet the target. The metrics of one run showed about twice as many claims with snapshots, for 4% more bytes.
The cause of the last row is read from `SegmentSwapPlanner`, not profiled: a version inode has no task in the job's queue, which rejects its segment, and each new version cancels a prepared swap.

## What remains

- Small files that jobs overwrite miss the target of 10%. A version would have to follow its file's policy with the segment, and a prepared swap would have to cover it.
- The costs have not been timed on an idle machine.
- The deletion of a file that a snapshot holds passes all its extents in one command, so a file with a million extents delays its shard.
- `snapshot restore` copies the bytes through the control ioctl. Sharing them instead would give a byte two references.
- A forced recovery that loses a snapshot's cut on a shard other than 0 leaves it in the catalog. Only the loss on shard 0 has a test.

## Small files beside jobs, on an idle machine

Three runs of `bench.snapshot_cost --files 20000 --mebibytes 64 --cases both --seconds 25` on 32 idle cores gave -42% ± 49% (99 to 58 MB/s), +14% ± 43% (34 to 36 MB/s)
and -42% ± 41% (108 to 54 MB/s). They had only 3 to 7 pairs each, and do not change the earlier miss. No fix was attempted: a whole-segment swap would have to move
the bytes of snapshots that keep another policy.
