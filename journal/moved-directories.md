# Directories that another mount moves

**Problem.** The kernel keeps one dentry for a directory. When a lookup finds it under a new parent,
`__d_unalias` moves the dentry with two `trylock` calls: on the file system's rename mutex and on the
old parent. If either fails, so does the call, with `ESTALE`, after one repetition. The history check
met this in `opendir` whenever an unrelated rename was in progress on the same mount.

## Options

| Option | Outcome |
|---|---|
| Prune the old dentry first | Built first. Fails for a dentry in use |
| Move it by a walk of the mount's own, retried for 1 s in the repeated call | Built second. With one thread renaming files in a loop, the new test failed in its first 0.1 s |
| Hold the reply until this mount's RENAME requests have ended | Reasoned only. The kernel takes the mutex before it sends a request, and the rename may be waiting for the lookup's lock |
| A new node ID for every move | Reasoned only. Never fails, but `getcwd` and `..` never follow a move |
| Move it under a hidden name before the reply | Reasoned only. Needs no knowledge of repetitions, but the walk blocks whenever the caller holds the parent's lock, as in every rename |
| **The old node in the first attempt, a new one in the repetition** | Chosen. It also fixed `ELOOP` after a parent and its child traded places |

## What a random test found

Eight processes on two mounts renamed, exchanged, created, removed and listed directories at random
among 117 paths, for 20 s a run and 8,000 to 21,000 calls, on 8 or on 32 cores. Each row includes the ones above.

| State | `ESTALE` in each run |
|---|---|
| New nodes | 3, 8, 12, 22; of these 32 for names in a removed directory |
| A removed directory gives `ENOENT`; the walk checks the inode number | 7, 4, 6, 1 |
| A node whose entry another reply took during a rename counts as displaced | 3, 0, 0, 1 |
| No move within 50 ms of a reply to another thread | 3 in 16 runs, all in `mkdir` |
| `mkdir` and its like get a new node | 0 in 12 runs |

The wrong guess was that the kernel repeats every call: `filename_create` does not repeat the lookup
of its last name. No request says who is asking, so the mount reads `/proc/TID/syscall`.

One run ended with different trees on the two mounts. Comparing them after every 0.15 s showed a
directory that stayed empty on one mount. Its `rmdir` had overlapped an exchange by the other: the
shard removed one directory and the kernel marked the other as dead. That fault was older than the new
nodes, which are also its cure. Afterwards the trees were equal in 351 of 351 comparisons.
