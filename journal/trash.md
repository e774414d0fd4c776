# Trash and immutable files

## Problem

In a model-run trial in the role of a site's storage lead, "I deleted my thesis yesterday" had no answer, and `chattr +i` gave `EOPNOTSUPP`.

## Options

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Decision | Chosen | Rejected |
|---|---|---|
| Where a removed name goes | A record on the inode's shard, written by the command that lowers the link count | A rename into a hidden directory: it crosses shards, takes 3 to 5 commits, and needs the rename lock for each directory |
| Which directories have a period | The mount searches the ancestors for each removal | An inherited field: enabling would scan the tree, and `mv` into a tree followed by `rm -r` would lose files until a second scan had ended |
| Clusters without a trash | A flag on each shard, which refuses a removal without a period | Always searching: each removal would depend on the shards of all ancestors. A flag in the cluster map: a mount with an old map would delete for good |
| What is kept | Each name, so that hard links return | Only the last name of an inode |
| The index | By user and expiry time; the command builds paths from parent links | By directory and name: a listing would have to walk the live tree, and could not reach a user's file in another user's removed directory |
| Restore | One ordinary `link` transaction for each name, 32 at a time | A job on the shards: it would need its own permission checks, intents and recovery |
| Expiry | The leader's clock, bounded by a stored time and the monotonic clock; since replaced by [the shard's clock](shard-clock.md) | The wall clock alone: one wrong clock would empty the trash |

The price of the index is that `list`, `restore` and `purge` read all of the caller's trash, and for root everyone's unless `--user` is given.

Two mistakes were found by review before any test ran. The unlinked list was keyed by log index, so a command could add only one inode to it. And `PermissionCheck`
trusts the kernel's own check when it cannot read the caller's credentials, but the kernel checks nothing for an ioctl.

An independent test then found that a purge deleted a directory above another user's entry, which thereby lost its path ([TV2](bugs/TV2-purge-of-a-shared-directory.md)).

## Measurements

`python3 -m bench.trash_cost` alternates `rm -r` of 100 files between a cluster without the trash and one with it, on tmpfs. At a load average of 51, 256 pairs took medians of 139 and 140 ms, a mean change of
-2.1% ± 2.5%. At 212, 96 pairs gave -0.3% ± 10%. Whole trees could not be compared: one `rm -r` of 100,000 files takes over two minutes, in which the machine's noise changes severalfold.

At a load average of 130 to 180, 100,000 files took 2.1 s to list, 25.7 s to restore and 7.4 s to purge, in one run.

## What remains

- A listing reads all of the caller's entries. Root at a large site needs an index by directory.
- A removal reads each ancestor's record. One that other mounts keep changing has no lease, and costs a call each time. A lease on only the parent link and the period would avoid that.
