# The change feed

## Problem

An incremental backup had to walk the tree. At 2,500 to 14,000 files a second, 1.5 billion files take days. Of six kinds of change, `rules apply --dry-run --list` found one.

## Options

All were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Read the Raft log | It is truncated within minutes, is mostly swaps, and holds requests instead of their effects |
| Decode the backup's key-value batches | They exist only with an archiver, and a reader would have to compare old and new records |
| An index of inodes by ctime | A read and an erase more for each change, and no removals |
| Record only after the first cursor is requested | Free for sites that do not use it, but a shard that is added later must learn the setting before its first change |
| **Always append a record in the command** | Chosen: one read and two writes of the store for each change |

Records are keyed by a sequence number and not by the log index. Swaps advance the index at 50,000 a second, so it could not bound the feed's size, and trimming would need a scan.

A record holds a directory and a name, and the reader resolves the directories when it reads. A path at the time of the change would need a walk over other shards inside the command.
Current paths are also what a copying tool needs.

A first design compared only the record at the cursor to detect a restore. That misses a restore to a point *after* the cursor: the reader has copied
files later than its cursor, and the lost changes vanish from the feed. The fingerprint therefore includes the shard's lineage.

## Measurements

The target is 200,000 changes a second.

| Version | Machine | Changes | A second |
|---|---|--:|--:|
| One shard at a time | Load average of 65 to 360 | 20 million | 105,000 |
| The same | 12 reserved cores of a busy Xeon | 2 million | 225,000 |
| Eight shards at a time, pages in an arena, paths escaped and quoted in bulk | Idle, 32 EPYC cores | 20 million | 962,000 |

The first figure was mostly the machine's load. The changes of the last row were made together and measured on another machine, so their own gains are unknown.
Earlier, quoting paths directly instead of through a JSON object saved about a tenth of the command's CPU, in two alternating runs.
[Load accounting](load-accounting.md#cost) has the cost of recording.

## What remains

- The command formats only after it has read the batch; the two could overlap.
- An inode records nine names. A write to a file with more has `has_unknown_paths`, and the example script then runs a full `rsync`.
- The command holds one batch in memory; a very large backlog needs `--limit`.
- There is no filter by directory or project, and no call that waits for changes.
