# Why we own the Raft core

## Problem

Metadata needs many replicated groups on each node, tens of thousands of commits a second, snapshots
far larger than memory, and safety when a node returns with an empty or old disk. Consensus is the
last thing that one wants to write, so the first plan was a library.

## Options

These findings come from the dependency audit that preceded the design.

| Option | Finding |
|---|---|
| libraft 0.15.0 (Debian), and dqlite on top of it | Loses committed entries. It commits an old term's entry by counting replicas and appends no no-op. A script with three voters and only dropped messages made two replicas apply different commands at one index; so did 2 of 1,000 random runs. |
| Its last upstream version, 0.18.1 | Abandoned in 2024. Passes that script, but by its source still lets a follower commit and acknowledge entries that never passed log matching. |
| The cowsql fork | Has those fixes, but is not packaged, has in effect one author, sends a snapshot as one buffer, and has no ReadIndex and no shared log. |
| NuRaft, braft | Not packaged. |
| etcd 3.4 as the store | 285-380 puts/s one at a time, 15,000-18,000 with 512 in flight, and meant for 8 GiB. The namespace needs about 300 GB. |
| Our own core | Chosen. We then own the risk, so it does no I/O and runs in a simulator. `raft::Host` is an abstract interface that a library could still fill. |

## How we know that it works

The simulator runs the production `Engine` and log code with torn writes, partitions, pauses, clock
drift, membership changes, and emptied and rolled-back disks. Seeds 101 to 7,300 passed on the first
version, and seeds 10,000 to 39,999 after the changes below. Thirty seeds together reach about 340
leaders, 170 snapshots and 30 destroyed disks.

A checker that has never failed proves little, so we injected 14 defects, one at a time:

| Injected defect | First failing seed of 1,000 | Fixed schedules |
|---|---|---|
| Follower commits beyond what the leader has verified | 1 | Caught |
| ReadIndex without a heartbeat round | 1 | Caught |
| No vote block after a restart | 3 | Caught |
| Leader keeps leading after a timed-out transfer | 4 | Caught |
| No vote block at all | 6 | Caught |
| Vote of a new identity counts | 7 | Caught |
| Rollback not detected | 7 | Caught |
| Acknowledges before the sync | 18 | Caught |
| Leader counts its unsynced entries | 46 | Caught |
| Votes twice in a term | 247 | Caught |
| Snapshot discards a matching log | 398 | Caught |
| Commits an old term's entry by counting | **None** | Caught |
| Vote not persisted | **None** | Caught |
| Membership change before the no-op commits | **None** | Caught |

Random faults missed three, among them libraft's own defect. So `tests/unit/raft/schedule_test.cpp`
has an exact schedule for each class that libraft later fixed: leader commit (old terms; a stall when
the leader is ahead), follower commit (stale suffix; moving back), acknowledgements (unmatched
entries; a term change during the write), campaigns on unsynced entries, snapshots (campaigning or
answering the wrong leader during an install; a higher local term; early acknowledgement) and
configuration rollback. Its disk error class does not arise, because a failed write stops the process.

The one real bug so far was found over sockets, before the simulator existed: an envelope carried its
sender's address only in a probe, so an emptied node could not answer a leader that had no need to
probe it.

## Design choices (reasoned, not measured)

- **Identity per replica, not per node.** A replica that is removed and created again forgets its vote
  just as an emptied disk does. One mechanism covers both, and the rolled-back disk.
- **Observed counts are written lazily**, with the next batch or tick. Syncing them before a commit
  would add a second sync to every commit, to guard only against a double fault.
- **A leader steps down as it sends TimeoutNow.** Resuming after a timeout looks harmless, but the
  message may still arrive and start an election that ignores the lease.
- **Entries are applied only once they are in the local log.** The leader could apply sooner when two
  followers are faster, but then recovery would have to handle a store that is ahead of its log.

## Measurements

`bench/raft_benchmark.cpp`: three hosts in one process, loopback TLS, 200-byte commands, `fdatasync`
on one virtual ext4 disk without a journal that all three share. The 32-core machine ran unrelated
load (load average 10 to 25), so figures moved by a factor of 2 or more between runs.

Eight groups were far slower than one. Four builds ran alternately, three times each; entries a second
with 1,024 in flight:

| Build | 8 groups | 1 group | One commit, p50 (ms) |
|---|---|---|---|
| First version: send entries at every event | 121k, 82k, 59k | 245k, 145k, 91k | 0.69, 0.83, 0.75 |
| **Send only with the local log's batch** (kept) | 122k, 150k, 193k | 269k, 148k, 266k | 0.79, 1.01, 0.66 |
| Wake threads outside the lock | 85k, 86k, 90k | 263k, 289k, 105k | 0.80, 0.80, 0.60 |
| Both | 181k, 98k, 143k | 289k, 262k, 261k | 0.77, 0.83, 0.60 |

The first guess, that waking eight apply threads under the lock was the cost, showed no gain and was
dropped. Batching did help.

A bare sync took 0.13 to 0.22 ms in all runs but one, and a ReadIndex (a round trip and the hand-off
to the apply thread and the caller) 0.23 ms. A commit is thus about twice their sum. On tmpfs it took
0.46 ms, so most of the excess is not the disk; we attribute it to waking the two log threads and to
the count's announcement, but did not profile it. Writing on the receiving thread would save one
hand-off, at the price of heartbeats that wait for the disk.

| Event, 8 groups | First version, two runs (ext4, tmpfs) | Kept version on 2 cores shared with 8 busy loops, one run |
|---|---|---|
| Start until all groups commit | 147, 142 ms | 575 ms |
| Planned stop until all commit | 26, 13 ms | 120 ms |
| Lost node until all commit | 601, 669 ms | 678 ms |
| Idle CPU of a node | 1.2, 1.4% of a core | 0.45% |

The loaded run committed 25,000 entries a second. The benchmark aborts if a leader changes during its
600,000 proposals, and none did.
