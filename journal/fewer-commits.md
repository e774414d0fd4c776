# Fewer requests and commits for each file

**Problem.** `tar`, `rsync`, `git`, `cp` and SQLite ran 1.2 to 6 times slower than on MooseFS, which
syncs no metadata. They issue one call at a time, so their time is the number of sequential sync
stages times 0.3 to 0.7 ms ([polling.md](polling.md)). I7 forbids acknowledging a change before its
commit, so only requests that change nothing that another mount can see may go.

Counts are from `exnode_meta_request_seconds`, for 1,000 files or 400 transactions on one mount. The
earlier counts follow from the programs' system calls.

| Program | Commits before | Commits now | Lookups now | What remains |
|---|--:|--:|--:|---|
| `tar x` as root | 5 a file | 3,202 | 50 | Create, bytes with mtime, `chmod` |
| `cp -r`, `git clone` | 2 a file | 2,051; 2,146 | 52; 77 | Create, bytes |
| `rsync -aHAX` | 5 or 6 a file | 5,204 | 104 | Create, bytes, times after `close`, `chmod`, rename |
| SQLite | 14 a transaction | 2,011 | Under 20 | Create and unlink of the journal, three `fsync` calls |

## Lock delegation

SQLite makes nine `fcntl` calls in a transaction, and each was a commit.

| Option | Verdict |
|---|---|
| Keep locks in the leader's memory, and reclaim them after a failover, as NFS does | Reasoned. Still a round trip for each call, and a mount that is paused during the failover would lose its lock without being evicted |
| Delay each unlock, hoping for a relock | Reasoned. It covers only repeated equal ranges, and needs a recall too |
| **A replicated delegation of the file's whole lock list** | Chosen. Exclusion rests on the log as before; a lease only carries the recall |

The cost is that a mount which dies while it holds a delegation blocks all ranges of that file until
its eviction, not only those that it had locked. So a delegation needs 8 requests in a row without a
conflict, and ends after 200 ms without one. If it served fewer than 8 requests, the next one needs
four times as many, up to 512, so that two mounts that take turns do not pay for recalls.

## Listing leases

The kernel looks a name up before it creates or renames to it. A lease on the directory's set of names
answers that locally. With this change alone (one cluster, switched at run time, median of five runs
on 32 cores), one caller's create fell from 1.71 to 1.36 ms, and 16 callers' from 1.99 to 1.74 ms. The
earlier estimate had been a tenth.

The set is a superset of the names: a removal does not shrink it, and a name in it is looked up as
before. That makes the order of a mount's concurrent replies irrelevant. Only a mount that has just
added an entry asks for one, so readers never make a writer wait for a revocation. A directory with
over 256 entries gives none, to bound the query; a set that grew beyond that lasts its 60 s.

## Redundant attribute changes

`tar` calls `futimens`, `fchown` and `fchmod` before `close`. The first saved the bytes and then
committed the time; then the bytes' commit carried it, until [WE3](bugs/WE03-mtime-applied-twice.md) showed that it could apply twice. The `fchown` usually changes nothing but the
ctime, which POSIX requires it to advance. It is skipped if this mount's own commit set that ctime
less than 10 ms ago, which is the clock tick of a local Linux file system at 100 Hz. The record must
come from that commit's reply: one from a query may still have older copies on other mounts.
`tar --acls` also sets an ACL that repeats the mode, 976 commits for 909 entries; the same rule skips it.

## Result

These changes and [longer polling](polling.md) together, on an otherwise idle 32-core virtual machine.
Seconds; the last three rows are medians of three alternating runs, and MooseFS ran once for them.

| Program | `baseline` | Now | MooseFS |
|---|--:|--:|--:|
| `tar` round trip | | 3.4, 4.1 | 4.8, 5.0 |
| `rsync -aHAX` round trip | | 4.7, 6.2 | 7.2, 8.0 |
| SQLite, two writers | | 2.9, 3.9 | 4.1, 4.8 |
| `git clone` of 1,000 files | 4.78 | 2.87 | 3.73 |
| `tar x` of 1,000 files | 6.63 | 3.27 | 3.12 |
| `rm -r` of them | 1.32 | 0.77 | 0.41 |

A trace of `tar x` shows 11 FUSE requests for a file. Three commit, and took 83% of the time in system
calls: `utimensat` 40% (depot sync and commit), `openat` 24% and `fchmod` 20%.

## Not done

- **Committing `tar`'s mtime while the depots sync, and the bytes with its `chmod`,** would leave three
  stages of four as root. Any other user's `tar` makes no `chmod`, and would pay one more commit.
- **Committing a create together with the file's bytes** would save one of three stages of a small
  file, and is the only way to speed up creates in one directory, which the kernel serializes. But
  `open` would return before the name is durable, against I7.
- **Proposing the commit while the depots sync** would overlap the two stages of `fsync`. A new leader
  would then have to ask depots whether a logged commit counts (I2). On one disk the six syncs would
  also share the flushes, so the gain would be under one stage.
