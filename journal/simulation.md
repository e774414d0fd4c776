# Simulation and fuzzing

All timings are CPU time on a shared 32-thread machine whose load average was 60 to 170.

## Problem

The Raft core had a simulator, and each shard module had a model test, but nothing ran them
together. The protocol's hard parts lie between them: a reply that waits for revocations, a retry
that meets a new leader, a transaction that resumes elsewhere. Fault tests on real processes reach
a few such schedules a minute and cannot repeat one.

## Options

| Option | Real code | Cost |
|---|---|---|
| A. Put `TestShards` above the Raft simulator, and model the leader and the client (reasoned only) | State machine, Raft, lease tables | I7 and I8 would be checked on a second implementation of `ShardLeader` and `ShardClient`, which is where they can break |
| B. Add interfaces for the clock, store, threads and connections to the product (reasoned only) | All | Virtual calls on hot paths, and a clock parameter in most classes |
| C. Define those same symbols in the test binary (chosen) | All but `MetaNode`'s wiring, `raft::Host` and `MapFollower` | 450 lines. A new method of `Channel`, `Runtime`, `Server` or `RocksStore` needs a definition there too, or the link fails |

## Replay

The first version did not replay, even within one process. Abseil seeds its hashes for each process
and salts each table with its address. Five uses leaked that into behavior: the lease buckets of the
leader and the client, the order in which leases expire, the order of evictions, and the order of
abandoned sequences in a request. They were changed together. None was in a command handler, so
real replicas could not have diverged; the oracle compares every replica with a reference store
after each batch to keep it so.

## Cost of a seed

| Version | ms a seed |
|---|---|
| 8 s of faults; 30 s in one run of 16 | 95 |
| With jemalloc (`malloc` and `free` were about 18% of the profile; nothing else passed 5%) | 70 |
| 2.5 s of denser faults; 8 s in one run of 11 and 30 s in one of 97; larger log files | 31 |

100 seeds elect 474 leaders, install 99 snapshots, and apply 3,818 writes, 690 swaps (412 of their
ranges overwritten meanwhile, and 29 more swaps fenced) and 1,270 transaction hops.

## Planted bugs

Each was a temporary change of one line.

| Bug | Check | First seed |
|---|---|---|
| The reservation counter is sometimes not stored | I1 | 0 |
| A write does not raise the size | I2 | 0 |
| The model writer skips a fragment | I2 | 0 |
| A commit ignores the policy | I3 | 1 |
| A swap is unconditional | I4 | 1 |
| A swap stores the inode | I5 | 0 |
| Renewal reports open allocations as released | I6 | 0 |
| A reply does not wait for revocations | I7 | 0 |
| A new leader does not wait for earlier terms' leases | I7 | 4 |
| A client accepts a grant that was revoked on its way | I7 | 0 |
| A leader commits without a majority | I7 | 2 |
| A leader reads without its Raft lease | I7 | 347, see below |
| A retry is applied again | I8 | 0 |
| A handler depends on a hash table's order | Replicas | 4 |
| A rename skips the cycle check | Namespace | 1 |
| A new leader does not resume transactions | Liveness | 1 |
| A repeated transaction hop does not repeat its invalidations | None in 2,500 seeds | |

The stale read escaped 400 seeds, because the faults rarely left a client with the old leader alone.
A fault that splits the cluster in two was added; the other seeds in the table predate it. It is
still beyond the 100 seeds of `make test`. The last bug is probably masked by the leader, which
makes a reply without invalidations wait for all unsettled keys of that operation.

## Results

Seeds 0 to 99,999 ran without a violation, on the commit that added the split. Four of the 200
batches failed the test's own coverage check, as none of their 500 seeds evicted a session. Long runs
now always crash a mount; the 100,000 seeds were not repeated after that or later product changes.

The only violation that the simulation ever reported without a planted bug was its own: its depot
IDs did not start at 1.

## Fuzzing

Debian has libFuzzer but no libprotobuf-mutator, so `MessageGenerator` fills requests by reflection
and reuses the IDs and messages of earlier replies. Stored formats are
written by the real code and then damaged, with valid checksums in some runs.

| Target | Runs under libFuzzer | Finding |
|---|---|---|
| `rpc_frames` | 251,000 | |
| `raft_log` | 50,000 | |
| `configuration` | 67,000 | |
| `depot_files` | 22,000 | A journal record larger than its batch aborted the depot |
| `shard_operations` | 14,000, and 60,000 seeded | A transaction that named a missing shard stayed pending for good |

These are minutes of fuzzing, and the coverage of `shard_operations` was still growing. Handlers
cannot see the cluster map, so the second finding is fixed by a check before the proposal. It
answers `kBusy`, since a leader's map may lag behind that of a client who uses a new shard.
Operations that only metadata nodes may send are not fuzzed: such a peer could forge the log itself.

## Sanitizers

TSan's reports lay within the uninstrumented RocksDB, or came from `timed_mutex::try_lock_for`,
whose `pthread_mutex_clocklock` GCC 12's runtime does not intercept. Its slowness exposed a real
bug: a read with a missing fragment gave up after a fixed 300 ms on every attempt, so it never
finished on slow depots. That limit now grows with the attempt's timeout.

The whole integration suite of 177 tests ran once under each, with no other report. Two tests failed
from slowness. Under both, a rename returned `ESTALE` for a directory that another mount had moved,
apparently because the pruning of the kernel's old dentry outlasted its 50 ms. Under ASan, fsck did
not see orphans within the 4 s for which a test expects them to exist.
