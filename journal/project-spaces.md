# Project spaces

## Problem

A lab with a group quota of 100 MB held 382 MiB after a member's `chgrp`, and `quota list` reported 0. A site needs a quota on a tree.
Inodes do not know their ancestors, and a tree spans shards. The hard part is to turn an existing tree into a project while jobs rename files in it.

## Options

All were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Recursive counters in each directory, as CephFS keeps | Every write would update ancestors on other shards, or the counters would lag without bound |
| An inherited ID and `EXDEV`, with a plain tree walk, as `xfs_quota` does | The walk misses files that move behind it. While it runs, a rename between a marked and an unmarked directory of the same tree fails with `EXDEV` |
| An inherited ID that follows renames: allow any move, and correct the moved subtree in the background | A member can fill a tree outside and move it in, past the quota. An inode's project can then change in both directions, so late messages from the old and the new parent's shards need an order. Termination is undecidable under steady renames |
| The scan of recursive migration jobs | It never has to *stop* at the boundary: a file that leaves the tree may keep the policy, but must not stay charged. It also skips symbolic links and special files |
| Hold renames until all directories are marked | Finding the directories means reading every entry, so renames would stall for minutes |
| **A monotonic scan behind a strict boundary** | Chosen |

## Why the chosen design is simple

The boundary check applies from the first marked directory on. So a child of a marked directory can never leave the tree, and "this inode belongs to
the project" stays true once it is observed. Marking is then idempotent and commutes, and needs no ordering between shards. What remains are three cases, which
[the internals](../docs/internals/projects.md) list: names that were locked before the mark, entries that move ahead of the scan, and false `EXDEV` results.

The last one is resolved by the mount and not by a shard, because the walk over ancestors is a few blocking calls there. It marks from the top down. Marking the target
directly after an upward walk would be wrong: an unmarked ancestor can leave the tree between the walk and the mark.

A first draft assigned every renamed inode while the *shard* had any pending task. Under steady cross-shard renames each would add a forward task, and the
assignment would never end. The rule now applies only while the source *directory* has a pending scan.

Deletion is the same assignment with the two projects exchanged, which is why only one runs at a time. Project IDs and assignment numbers follow
the clock, so that a restored shard 0 does not reuse one that other shards still hold.

## Tier quotas

They count the bytes of files by the tier of their *policy*, from the existing counters. Counting bytes where they are stored would make every swap update
three usage records, and would let a quota block the migration that relieves it. A file that leaves a limited tier
[stays charged there](bugs/TQ1-tier-quota-after-cancelled-job.md) until its migration has finished.

## Quotas across shards

Between two refreshes, 0.5 s apart, each shard may use the whole remainder of a quota. That is rare for a user, but normal for a project, whose directories are spread on purpose.

| Option | Outcome |
|---|---|
| A shard asks for a refresh after each 1/64 of its allowance | Built first, and replaced. Five shards stayed within 690 of a limit of 640. The excess grows with the number of shards, and concurrent large commits can each take the whole remainder |
| Divide the remainder, and refuse what exceeds a part | Exact, but refuses writes while another shard holds unused space, and a refused write is lost |
| Charge every command on shard 0 | A second commit for each create and write |
| Grants that shard 0 keeps only in memory | A new leader cannot know the grant of an unavailable shard, nor a raise that its predecessor has sent |
| **Grants on demand, with a replicated ledger; a command beyond its grant waits** | Chosen. Five shards get exactly 640 of 640 |

The allowances stay, and alone decide on `EDQUOT`, so the grants can delay a command but never refuse it. A demand needs an event from a command that fails, which is the one
exception to discarding such a command's effects. Lowering a quota first relied on a round that the change would trigger. That round could be lost with its leader, so the quota has a version instead.

A job's visit that exceeded the grant was first forwarded to its own shard. A job without `--recursive` never waits for forwards, and would have ended without the file.
The visit's command now fails as a whole. Only a rename, which must not fail for a job's sake, still forwards.

Users and groups have no grants. Their released quotas let a write proceed while shard 0 or another shard is unavailable, and grants would make it wait.

## Tests and measurements

The seeded test renames and creates inodes during the scan, with lost messages and leader changes. Without the rule for renamed entries, it fails at its fourth seed.

The trash exposed a fault: a restored inode joined the project of its directory, so a project's own root left its project, and its tree followed. Roots now have a record on their shard.

[Scaling](../docs/scaling.md#projects-and-the-change-feed) has the times. The scan of 10 million files first made only 5,000 inodes a second, at a load average near 300, and was stopped.
Each shard has one command of 128 inodes in flight, so the scan is bound by latency, and more commands in flight seemed necessary. That guess was wrong: on an idle machine,
the unchanged scan makes 172,000 a second on 8 shards. That cluster has one metadata node on tmpfs; replication and a disk lengthen each command.

## What remains

- Time the scan with three replicas on disks.
- A shard that was just added enforces no quota for up to 0.5 s.
- A rollback of some shards to the middle of a scan is not detected; the runbook says to create the project again.
- `exnode usage` of a directory that is not a project's root walks the tree.
