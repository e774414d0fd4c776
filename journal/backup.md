# A metadata backup that survives migration

## Problem

A copy of the metadata lost 50 of 50 files that were migrated after it was made ([PB5](bugs/PB5-restore-after-migration.md)). At 2 PB a week,
a copy that is one day old names about 285 TB that no longer exist. Holding those bytes for a daily backup would pin as much of the fastest tier,
so the backup must be continuous, and releases must wait for it.

## Options

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Decision | Chosen | Rejected |
|---|---|---|
| What is archived | The keys and values that commands wrote | Commands: a restore would need every earlier behavior of each one |
| Where changes wait | A replicated table, at the cost of two more writes and one erasure for each command | A buffer in each replica's memory: cheaper, but a restart of the cluster or a short outage of the archiver would force a full copy |
| The first copy | Pages from successive snapshots, followed by the log | A transferred RocksDB checkpoint: it needs state on one node, and starts again after a failover |
| Consistency across shards | Transactions carry a cut number | Draining transactions: it stalls users twice a second. Namespace repair alone: it can keep half of a rename that replaced a file |
| Where a release is held | In `AllocationEditor`, for each allocation | In the queue of dead segments: it misses replaced fragments and closed reservations |
| The restored Raft group | Every node builds the same replica | One voter that the others copy: confirmed writes would at first have one replica |
| The mark of an outdated backup | In the shard, and in each node's `credentials_dir` | Only in the shard: it would be lost exactly when it is needed |

The price of a consistent cut is that one shard's outage stops the backup of all.

## Measurements

All ran on a machine that was also compiling.

| `bench.scale_restore` | Load average | First copy | Merged | Archive | Serving | Namespace checked |
|---|---|---|---|---|---|---|
| 1 million files | 75 | 1.9 s, 275 MB | 15 s | 164 MB | 1.9 s | 15 s |
| 10 million files | 18 | 7.0 s, 2.76 GB | 60 s | 1.63 GB | 1.9 s | 48 s |
| 14 million files, tmpfs | 205 for the copy, 50 for the restore | 102 s, 3.86 GB | 251 s | 2.22 GB | 0.7 s | 74 s |

The namespace check is nearly all of a restore's time, and changed nothing in any run. A restore of all shards could skip it, but a node cannot tell
whether the other shards were restored too.

| `bench.backup_cost`, tmpfs, 12 cores | Load average | Without an archiver | With one | Change of the mean |
|---|---|---|---|---|
| 5,000 files, files/s | 17 to 21 | 5499, 5619, 7346, 6483 | 6562, 4803, 5644, 4287 | -15% |
| The same | 34 to 45 | 2011, 2836, 1919, 4817 | 3144, 4310, 4713, 1844 | +21% |
| 16 files of 2 GiB in all, MB/s | 50 to 71 | 406, 1260, 1029, 738 | 1159, 661, 725, 310 | -17% |

The target is at most 5%, and these long runs neither show nor exclude that. Short runs that alternate between two clusters do better:

| Case | Pairs | Load average | Mean change with an archiver |
|---|---|---|---|
| Jobs' median latencies | 49 | 205 | -2.5% to -1.1%, ± 3% to 6% |
| Migration without jobs | 70 | 43 | -5.6% ± 1.4% |
| The same | 6 | 213 | +12% ± 26% |
| Migration beside jobs | 12 | 48 | -2% ± 23%; the jobs' latencies +2% to +17%, ± 20% |
| The same | 3 | 227 | -21% ± 20%; the jobs' latencies were three times as high |

## What remains

- Unthrottled migration loses slightly over 5%. Look first at the hold, which rewrites each allocation's record and then releases it in a second command.
- Migration beside jobs needs an idle machine.

## The cost on an idle machine

Three runs of `bench.backup_cost --cases migration --seconds 25` on 32 idle cores gave -4.1% ± 2.2%, -3.3% ± 1.9% and -4.2% ± 2.8%. The archiver's code
is the same as in the run that gave -5.6%, so this is a different measurement, not a gain. Each interval includes the target of -5%.

## The fixture of version 4

A cached copy lasts at most a year, and trash ten, so the test stops checking those after that time. Opening the archive with clocks shifted to its creation was
rejected: the certificates and every `exnode` command would need the same shift. The archive's `data_dir` has no merged table, which needs 128 MiB of changes, and
the cluster has no maintenance window, which lasts at most 30 days.
