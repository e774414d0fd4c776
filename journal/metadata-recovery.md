# Metadata recovery and rollback

## Problems

- With six nodes and all of them stopped, `meta recover` took over every shard of a survivor. Its one
  check, whether a peer leads the shard, passes when no peer runs. The healthy majorities ignored the
  higher term and elected their own leaders: 17 for 12 shards.
- On an old copy of the metadata, IDs above the high-water mark were kept, but the copy issued them
  again and closed them, and the depots deleted the only copy of migrated files.
- A node aborted on a full disk, and `status` hung without a majority.

Options were compared by reasoning unless a test is named; nothing here was benchmarked.

## Forced recovery

| Option | Result |
|---|---|
| Require the other nodes to run | A lost node never runs, and the documented procedure stops everything |
| Require `--shards` always | Breaks the three-node procedure, where all shards lose their majority together. Required only if the voters differ |
| Check once, in the command | A wrong `--shards`, or a second survivor, still takes over while the peers are stopped |
| **Record a request, and check again at start** | Chosen. Costs 3 s once. The node answers status requests meanwhile, or two survivors would not see each other |
| Reset a superseded replica automatically | Destroys what may be the only copy of newer entries. It is fenced and kept instead |
| Let every node and depot spread the fence | An operator who finds the lost disks could no longer go back to them. Only the shard's replicas spread it |

Writing the test of a survivor restored from a backup exposed a trap: its peers prove that its disk is
old, it takes a new incarnation, and the group has no voter. A replica now keeps its incarnation between a forced
recovery and its first election.

## Rollback detection

| Option | Result |
|---|---|
| Depots store the highest index | Fails once the copy's log grows past it |
| Term and index | The copy elects leaders with the same terms again |
| Highest allocation ID alone | Misses commits to reservations that the copy has open, and IDs that were issued again |
| A random ID for the current leader only | A depot that missed two elections cannot tell them from a rollback |
| **A record with a random nonce for each leader** | Chosen. One more commit in each failover, and about 40 stored bytes |
| Each depot pauses by itself | One that saw nothing newer would delete its fragment of the same segment. The mark is in the shard instead, which also covers depots with the older program |
| `replace_file` for the depot's positions | Two syncs a second on each depot, and it fails on a full disk. Records are rewritten in place |

IDs must differ before any depot has reported. A random jump of up to 2^24 reservations at each election
would exhaust 2^42 in about 500,000 elections. A jump by the wall clock uses half of the IDs in 69 years,
however many elections there are.

**Wrong guess:** that unique inode and allocation IDs make a surviving mount safe. In a test, another
mount rewrote a file on the restored copy, the file reached the version that the survivor had cached, and
the survivor read bytes other than the new ones without an error. Versions that jump would not help a file that only went
back. Mounts now present their position with each request, and the shard refuses them.

**Wrong guess:** that restoring the three nodes of one shard is a rollback for depots to find. A fourth
node had recorded their sync counts, so they all became learners and no leader was elected. Such a shard
comes back only through a forced recovery.

Two tests lost data when they killed the metadata nodes right after a write into a prefetched reservation:
no depot had renewed, and no ID was new. A surviving mount now reports that rollback.

## Bytes in open reservations

A review took up the case in which the mount dies too.

| Option | Result |
|---|---|
| Keep what was open across any election | Orphans of every failover stay, or raise a false alert |
| Keep it until all depots have renewed | No depot knows anything in this case, and one that is down delays every orphan |
| Tell the depots after each commit | Complete, but a second depot sync in each `fsync` |
| Recognize a copy by its files' inode numbers | Misses block snapshots, and holds for one replica, not for the shard |
| The writer's position in `shard_positions` | A second sync, or lost in a power loss. One slot also lets an append of the restored history overwrite the evidence |
| **The writer's position in the journal record's batch** | Chosen. About 55 bytes for each sync and no further write, but one small file for each checkpoint |
| Mark every forced recovery as a rollback | Stops reclamation after recoveries that lost nothing |
| **After a forced recovery, compare stored and committed lengths** | Chosen. Needs no witness |

What remains equals a power loss; `docs/internals/leases.md` has the proof. The review also found:

- A depot deleted first and stored its position afterwards, unsynced. After a power loss, nothing proved
  the swap whose source it had deleted.
- Migrators presented no position, and a swap compares only IDs. One that survived a restore could have
  swapped its old bytes into a reissued segment.
- One clock reading 69 years ahead took the IDs to their limit. Any reading ahead ended all jumps until
  that time. Adding a random number to every jump was rejected: the lost history would run ahead of the clock,
  and the normal case would lose its certainty. It is added only where the clock gives no jump.
- An old map deleted moved replicas, could found an existing shard again, and gave the depots added since
  each other's IDs, after which they never registered.

## A depot that cannot store its position

It logged the error and deleted anyway, because freeing space must not need space (I11).

| Option | Result |
|---|---|
| Never delete without the record | A depot that is full before the file exists, as at an upgrade, stays full |
| Preallocate the records of all 4,096 shards | 256 KiB for each depot, and the same deadlock at an upgrade |
| A journal record | The next checkpoint must move it to a file, which needs space |
| Delete one allocation, then write | A crash between the two loses the evidence, and another program may take the space |
| **Rename a released allocation to a name that holds the position** | Chosen. The deletion and the evidence are one atomic step |

## The undetectable case, checked again

The argument holds for all that the processes store and send. It omitted that one renewal of any
depot after the commit ends the case, so everything must stop within one renewal interval of it.

| Option | Why it was not built |
|---|---|
| Keep uncommitted bytes after a restart of everything, until an operator's command | Every power loss under load would raise the alert and keep its orphans |
| Keep them for a bounded time | Orphans take up to 0.72 P, which leaves 0.28 P: 34 s at P = 2 min, too short for an operator |
| Compare the `data_dir`'s inode number and birth time | Finds only file-level copies, and the consistent way to copy a running node is a block snapshot. A moved `data_dir` would raise a false alert |

## An old majority without contact

Clients chose the highest term among the leaders that they could reach at that moment, so they fell back
to the old group whenever the recovered one was down. The old shard 0 also issues map versions by its
clock, which could replace the recovered group's map.

| Option | Result |
|---|---|
| Clients only ignore lower ranks | Depots would no longer present their positions to the old group, which would then free the data of depots that missed the recovery |
| Clients fence it for good | One running depot would fence every replica of a restored backup, and nobody could return to the old disks |
| **Clients fence it until its restart, and it logs a rollback mark** | Chosen |

## Identifiers of shard 0

| Identifier | After a lost history |
|---|---|
| Inode, session, allocation, transaction, rule version | Derived from the log index or the high-water mark, which jump |
| Policy | Was the highest plus 1, so files got the next policy that was created. A jump would leave them without a policy for good; a hash lets the same command restore it |
| Job | Was the last plus 1. A new job with the same policy took the lost job's stamps for its own, and succeeded without visiting the files. Now jumps |
| Depot | Restored from the disk. A new disk can still take a lost ID before shard 0 is marked; the original disk is then refused with an error |
| Capability key | Can repeat with another secret, which only fails capabilities until they are issued again |

A union of all processes' `revoked_serials` would undo every `--undo` that one of them had missed, and
tombstones are themselves rolled back. A position tells the two cases apart. Depots would be more numerous
witnesses than metadata nodes, but any depot could then revoke every certificate.

## The procedure in wrong orders

| Nodes | Order | Result |
|---|---|---|
| 3, 5, 6 | Emptied nodes start before the recovery, and mounts keep running | No loss. Nodes that had received entries from the last leader are fenced, and must be emptied again |
| 5, 6 | `meta recover` on every node for all its shards | No loss; the unneeded recoveries are cancelled |
| 3 | A second recovery, on a fenced node that starts alone | It fenced the current replica and lost its changes, with an alert. Now refused without `--revive-fenced` |
| 3 | A backup restored on two nodes, which start before the third | The third proves their disks old, and the shards have no leader |

## Full disk

The abort was an assertion in RocksDB's `WritableFileWriter`, which Debian's build keeps, on a
second use of a writer after a failure. A free-space check at start would race and cover one cause. A
file system wrapper now ends the process at the first failed write, and RocksDB's warnings go to the daemon's log.
Starting daemons with few descriptors found another member: an uncaught `std::system_error` in a depot's thread.

## Commands without a majority

The control ioctl needs an open directory, and with `default_permissions` opening one needs its
attributes from the shard. A timeout alone gives no diagnosis, and stale root attributes would be a wrong
answer. A socket beside the mount needs its own discovery and authentication. Linux checks no permission
for a `system.` attribute, so the mount answers one on its mount point, and asks all shards at once.

## A backup on two of three nodes

The restored nodes lose their votes when they meet the survivor, so the shard has no leader.
`meta recover` accepted a restored replica while the survivor was stopped. If the restored pair had
elected leaders first, its term could also exceed the survivor's, so that its log compared as newer.

Ignoring every replica without a vote would be wrong: a single restored node may be ahead of a lagging
voter. Only a restored majority can have written its own history, so only that is ignored. In the
ambiguous case the command refuses both sides by default.

## A malformed heartbeat stopped a shard

Parallel test runs hung with one test left. The first guesses, the test scheduler and `seteuid` in a
threaded process, were wrong: a worker was blocked in `open`. One of the random heartbeats of
`test_invalid_input.py` parsed as a recovery rank for shard 0, which stopped the shard whenever the
receiving node led it. A rank now counts only together with the cluster's ID. It is still not
authenticated beyond the sender's certificate.

## A follower of another history

A restored pair that ran past the sync counts that the survivor had observed, and then restarted, kept
its votes. The survivor followed it without an error, because a follower did not compare terms at or
below its commit index. It now does, and stays idle after a conflict. Two histories that used the same
term at the same index still look equal, and a snapshot replaces the survivor's data unchecked.
