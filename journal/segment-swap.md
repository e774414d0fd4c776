# Small files: segment swaps, policy pages and task pages

**Problem.** Beside users, a job moved 7,800 small files a second, where the target is 100,000. Forced to 45,000, users' p99 rose
sixfold. Each file cost each of three replicas four record writes: the inode, the task, the extent page and the task's deletion.
58% of the handlers' time was not the swap, and flushes and compactions caused about 40% of users' added latency. Priorities had
not helped ([metadata-admission.md](metadata-admission.md)), so the work had to go.

## Setting a tree's policy

| Option | Writes for each file | Why not, or why |
|---|---|---|
| A policy group that files inherit from their directory, and a cursor in place of tasks | None | Not built. Renames between groups, hard links, per-file policies and trees with several owners each need the old path. Existing inodes need one rewrite. Rules choose files one by one, and would gain nothing. Usage by owner and policy needs counters for each group |
| The policy in the segment's record | None | Not built. Every read of an inode would need its extents and a segment |
| **Pages**: a bitmap of 256 inodes for each value of the policy fields | 1/256 | Chosen. It changes only where the fields are stored, so every rule about stamps, holds, ownership and the order of choices is unchanged, and so are their tests. It serves jobs, rules and the files of earlier releases |

Pages keep one cost that inherited groups would remove: each replica still reads and parses each inode. That is 1.7 µs of the
2.5 µs of apply time for each file and replica (one profile, on a loaded machine). Every read of a file's inode also costs a second get.

Tasks got the same treatment instead of a cursor. A cursor would have needed new answers for `show`, `usage`, cancellation, the
backlog and compaction, which all ask whether one file has a task.

**Wrong guess.** The first pages covered 256 consecutive IDs. Since format version 3 a shard's IDs are 64 apart, so a page held four
files; a unit test that counts records found it. Pages now follow that stride, and the denser IDs of earlier versions use up to 64
interleaved pages.

## Swapping a segment

The segment keeps its ID, and exchanges its fragments with those of the copy. The copy's record then is an ordinary dead segment, so
the grace period, the digests and the backup's hold needed no new code. No generation number is needed: a stale exnode names allocations,
and their IDs are new.

The hard part is I3. A segment can have 100,000 files, so the swap command cannot check their policies.

| Option | Why not, or why |
|---|---|
| Count each segment's live bytes by policy | A change of policy would read the file's extents and write its segments: the writes that this design removes |
| Trust the tasks: a file that changes its policy gets a new one | Wrong. If the new policy is the segment's old layout, that task ends at once, and the swap then moves the file out of its policy |
| Fail if any policy changed on the shard since the check | The job's own scan would fail every swap |
| **A prepared swap**, which only a conflicting change cancels | Chosen. A change of policy costs one get, and reads extents only if the inode is in a prepared range of another policy |

Three things were found while writing the tests:

- A rule's first command queued 256 files. They were below the threshold for waiting, went one by one, and left their segment a sixth
  dead, which disqualified it. A queue now waits from 64 tasks on.
- A compaction that moves a validated file away would have ended that file's task with unmigrated bytes. It now cancels the prepared swap.
- A pause ends the current claims, which must not count as a segment's failure.

The threshold of 512 files is reasoned, not measured: a swap costs three commands and nine synced appends, about what 100 single files cost,
and a smaller segment is better packed with others.

## Measurements

These changes gave 36,000 to 41,000 files a second beside users, against 8,400 to 10,700, in alternating runs. The gains of the segment swap
and of the pages were not measured separately. [file-summaries.md](file-summaries.md) continues from there.

## Small segments and bandwidth limits

Small live segments are found by an hourly scan. An index of them would cost each small write a record, and would lack the segments of
earlier versions. A group needs 16 segments, so that a merged segment that is still small is copied again only for 15 new ones. Both
numbers are reasoned.

A job with a bandwidth limit swaps a segment as a whole if its shard may copy that within a second. A longer order would outlast the lead that
the job's scan is allowed, and the segment would wait for tasks that arrive at 2,560 a second.

## What remains

- Mounts do not pack by directory or owner. A segment that mixes a job's tree with other files is swapped file by file, and so are staged bytes.
- A scattered commit rewrites a page of up to 128 extents for each extent. Another user's p99 beside such commits has not been measured since
  `LargeCommitQueue` was added.
- `Resize` is unbounded (I9). Removed pages cannot be left for a later purge, because they share their keys with the pages of the regrown
  file. That needs a generation in the key, and so in every reader of extents.
