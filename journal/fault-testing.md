# Fault testing on real processes

## Problem

Simulation covers the state machines, but not sockets, disks, clocks, the kernel's caches or start-up.
The faults had to be injected into real processes, without touching the machine's own network or clock.

## How faults are injected

| Need | Options | Choice |
|---|---|---|
| Partitions | A namespace and veth pair for each process; or one private namespace with a source address for each process | The second: the local cluster, its addresses and `cluster status` work unchanged. The first was only reasoned about |
| Power loss | A block device that drops writes; or an undo log in a preloaded library | The library: it works on tmpfs. It does not revert renames, deletions or truncations, and tears no write |
| Clock jumps | libfaketime; or the same library | The same library, whose control file changes a running process's offset |

`test_fault_harness.py` checks that each fault takes effect.

## Bugs found

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a leader's clock 400 days behind, writes failed with EIO | Depots checked the expiry of capabilities against their own clock | Lease renewal carries the shard's time, and the depot uses the earlier of the two | `clock_behind` in `test_faults.py` |
| A process whose clock was behind could open no connection | Certificates were valid only from a day before their issue | They are valid from 1970 | The same |
| A full disk or failed sync ended a metadata node with SIGABRT | A storage failure was treated like a programming error | It logs the cause and exits with code 1 | `test_failed_syncs`, `test_full_disk` |
| A stall of 3.5 s, after a killed node had *returned* | Rebalancing gave it a shard when its log was current, but its store was still replaying that log | Followers report their applied index; transfers and elections avoid a backlog | `*AvoidsAReplicaWithAnApplyBacklog` |
| A planned restart stalled for 0.28 to 0.31 s | The new leader waits for all mounts, and they for their kernels' 250 ms timeouts | The old leader gives 300 ms of notice, in which mounts grant no timeout: 0.03, 0.05, 0.10 and 0.44 s, beside 0.03, 0.05, 0.03 and 0.33 s with no fault | `bench/stalls.py` |
| A depot on a full disk could not start, and so could never free space | The checkpoint at start-up needed a new block for the index | 256 KiB are allocated past the index's end | `test_depot_restarts_serves_and_frees_space_on_a_full_disk` |
| After the disks of all copies were full for a moment, `fsck` called the file unreadable | A failed journal write marked the whole allocation as damaged | It only refuses further appends | `test_failed_write_to_every_copy_keeps_the_saved_bytes` |
| Found by reading, for `exnode meta recover`: IDs would be issued twice | They derive from the log index and a counter, which a recovery from a lagging replica sets back | Both jump with each recovery | `test_recovery_from_a_lost_majority` |

No test returned a wrong byte or lost a saved one. For the planned restart, lowering the kernel's
timeouts to 100 ms would also have met the target, by reasoning, but at a cost to every cached lookup.

One gap remains, by reasoning: after a power loss, a depot must write journaled bytes again, and cannot
start if something else has filled the disk meanwhile.

## Tests that were wrong

- The first room test used the default mirror policy, which has no room rule. Repair rightly moved all
  copies into the surviving room, and losing that one next made them unreadable. It now uses a
  two-room policy.
- A 64 KiB read of a corrupt range returned other bytes than expected, with the right beginning. We
  took that for a short read up to the bad page. The test now reads single pages, before, at and after
  the damage.
- A test that held a file open blocked whenever it started a subprocess: closing the inherited
  descriptor flushes. The writer is now its own process.

## Stalls during migration

Longest stall of each round, in seconds. The 32 cores were shared with builds and other clusters, and
the row without a fault exceeds most targets, so these runs decide nothing. Whether its stalls are all
due to that load is not known. No operation failed. `docs/fault-tolerance.md` has the method, and the
figures without migration.

| Event | Load average 85, before both stall fixes | 110, after the first | 155, after both |
|---|---|---|---|
| No fault | 0.08, 0.70 | 0.17, 0.32, 0.42 | 0.35, 0.96, 4.56 |
| Depot killed | 0.33, 0.50 | 0.40, 0.33, 0.46 | 0.48, 3.77, 2.58 |
| Depot paused | 0.28, 0.33 | | 2.93, 6.38, 0.99 |
| Leader killed | 1.02, 3.52 | 0.78, 0.93, 1.09 | 3.24, 7.57, 1.16 |
| Leader paused | 0.79, 0.69 | | 2.23, 9.26, 1.33 |
| Planned restart | 0.43, 0.63 | 0.45, 0.43, 0.45 | 0.37, 8.74, 1.16 |
| Mount paused | 1.56, 1.50 | | 1.24, 6.35, 1.27 |

A fourth run, at a load average of about 165, could not sustain the open-loop rate. Its backlog grew
steadily to 34 s, also without a fault, and was gone when the other work eased: its last three events
stalled for 0.31 s (leader paused), 0.26 s (planned restart) and 1.27 s (mount paused). A minute later,
32 s of the same load and migration with no fault had a longest stall of 0.21 s.

Two more runs gave no figures: their 330 s limit ended them after the last fault, one of them known
to be in the final verification. That reads about 15,000 or more new files one by one, which is
probably slow whenever they end on the archive tier; a hang was not ruled out.
