# J50: a truncation, deletion or eviction passed all extents in one command

**Found by:** a model-run review of the journal, as a breach of invariant I9.

**How it showed:** The shard's other commands waited, for 0.12 s with a million extents in one segment, and longer with many segments or a snapshot.

**Cause:** The fix of [R34](R34-large-truncation.md) made a truncation atomic by making it one command. Snapshots and cached copies then followed each removal within its command.

**Fix:** From format version 5:

| Command | Now |
|---|---|
| Truncation | Sets the size and `mapped_bytes`, and records the removed range as a trim. The leader unmaps that in steps of 2,048 extents |
| Deletion | Records the whole file as a trim. Each step passes its extents to the snapshots and drops their copies |
| Eviction, expiry | Unmaps 2,048 copies, and leaves the rest to further expiries. They stay valid meanwhile, so a new prefetch can keep them |

A trim runs from its start, so that a writer that follows `O_TRUNC` can go on behind it. A snapshot can be cut in the middle of one. The file's size in it is then at most the trim's position, so each step
serves the latest snapshot in which the file is *longer* than that.

**Rejected by reasoning:**

- Lowering `mapped_bytes` step by step: a write after the truncation could get a false `EDQUOT`, and a snapshot would keep a wrong `st_blocks`.
- Truncating an unlinked inode in steps before its deletion: a namespace repair could return a name to half a file.
- Erasing an evicted file's record first: a write would no longer drop its remaining copies, and a new prefetch would revive them.

**Tests:** `TestShards` and the simulated store now fail if a command writes over 1 MiB. `TruncatesAndDeletesLargeFilesInBoundedCommands` and `ManyCopiesLeaveInBoundedCommands` check the steps.
`KeepsEachSnapshotThroughUnfinishedTruncationsAndDeletions` interleaves single steps with writes, holes, further truncations, deletions and snapshots. `test_large_truncation.py` runs a trim on a cluster.
The simulation's files are too small for a trim. The test of a million extents and `LayoutModelTest` now wait for a trim before they count live bytes. The latter was missed at first, since it had not been run with the gate's `RC_PARAMS=seed=1`.

It passed 120 seeds, and fails if a step serves only the latest snapshot.

**Measured:** A file of 400,000 extents that a snapshot holds, on one shard with default durability, tmpfs and two shared cores. Another mount called `chmod` in a loop, whose longest call took 5 to 12 ms before.
Three alternating runs each, in ms:

| | cba6541 | Now |
|---|---|---|
| `truncate` to 0 | 278, 391, 198 | 3, 3, 3 |
| Longest `chmod` beside it | 282, 387, 199 | 12, 37, 9 |
| From its start to the `fsync` of a write at the old end | 283, 396, 203 | 453, 459, 430 |
| Longest `chmod` beside a deletion | 153, 150, 290 | 9, 10, 9 |

**Cost:** A commit that extends a file, and each deletion, read a few more records (not measured). A write beyond an unfinished trim waits for it.

**Remaining:** A hole punch is still one command, since readers, snapshots and migrators would all have to skip a range *inside* the file. A commit may replace 262,144 extents. A truncation to a nonzero size reads
the pages of the file's shorter part.
