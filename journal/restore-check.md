# A restore asks the depots

**Problem.** Marks in the metadata nodes' `credentials_dir` decided whether a backup was restorable. They were wrong in both directions, for one reason: they describe the depots
as the last leader saw them. A disk that fails with the metadata (NB10), a node without the file (NB11) and depots that return later (NB4) are all invisible to them. The options
were compared by reasoning.

| Option | Result |
|---|---|
| Mark the backup at the first lost fragment | It refuses intact backups after any replaced disk (NB5), and still misses disks that fail with the metadata |
| Let the restored shard adopt rebuilt fragments | It would save files that a refusal does not, but only live ones, and says nothing at the time of the restore. See [NB10](bugs/NB10-held-fragments-not-rebuilt.md) |
| Always require the depots' answers | Exact. But the released runbook stops all daemons first, so it would refuse every intact backup of an operator who follows that |
| **Ask the depots; if none answers, use the marks** | Chosen |

A restore compares each live segment of the archived shard with the depots' listings, as `fsck` does. `cluster restore` opens the directories of the stopped depots instead, so it is always exact.
A depot that has started without metadata had refused all requests. It now lists its allocations for a metadata node that names its cluster and its ID.

For the case that no depot answers, the loss scan also records that any fragment is lost. `status` ignores that cause, and the refusal tells the operator to start the depots.

The release marks still refuse by themselves. A mark that involves damage does too, because a migrator reports a bad checksum to the shard and not to the depot.

**Wrong guess.** The entry for NB4 said that no fix exists, because all daemons are stopped during a restore. Only the metadata nodes need to be.

**Random runs.** A script stopped the archiver of a cluster with 7 depots, 2 shards and eight files, ran 2 to 8 random steps, and destroyed the metadata. The steps were removals, overwrites,
migrations, drains, replaced and stopped disks, restarts and an added shard. In 14 runs one more disk failed with the metadata.

| `status` said | Runs | Refused, and a file was unreadable with `--use-outdated` | Accepted, and all files were read |
|---|--:|--:|--:|
| `lagging` | 23 | 0 | 23 |
| `lagging`, before that last disk | 11 | 2 | 9 |
| `outdated` | 7 | 6 | 1 |

The script ran once and is not in the repository. It had no snapshots, rollbacks or corruption.

**Cost.** Each node makes one listing of each depot for each of its shards, and the depot one `stat` for each allocation. That was not measured at scale. A backup that had
an unreadable segment all along now needs `--use-outdated`, and so does one whose depots have partly moved to other addresses.

**What remains.** With all depots stopped, against the runbook, `meta restore` has only the marks, and says so. A depot of cba6541 that starts without metadata cannot answer, so beside others that do, an intact backup can be refused (QR6, from an independent, model-run retest).
Corruption that no scrub or read has found is not seen.
