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

### On a machine of its own

On 8 otherwise idle cores, a2bd70e met every target that had been missed there (two rounds): no fault
0.10 and 0.13 s, planned restart 0.12 and 0.14 s, paused mount 1.22 and 1.21 s. The misses had been the
0.3 s that migration alone caused; which of the commits in between removed it was not measured.

Reads stalled for 340 to 360 ms in every round with a killed depot, also 3 s after the kill. A cached
layout named a segment that a swap had released. Its live depots answered "not found", and the read
retried the dead one for a third of its 1 s timeout before it refetched the layout. The first attempt
now refetches as soon as it cannot decode (`TransferOptions::is_layout_cached`). At 939b954,
a killed depot stalled for 0.07 to 0.17 s and a paused one for 0.24 to 0.27 s, against 0.36 s each.

## Memory over an hour

The hour at a2bd70e passed, but the resident memory of its long-lived mount and metadata node grew by
22% and 26% from the second quarter to the last. It ran with jemalloc's heap profiler
(`MALLOC_CONF=prof:true,lg_prof_sample:16,lg_prof_interval:29`). Medians of each 10 minutes, in MiB:

| Process | Measure | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| Mount | Resident | 179 | 223 | 226 | 244 | 258 | 272 |
| | Live objects of 2 KiB or more | 116 | 125 | 117 | 124 | 131 | 140 |
| | Smaller live objects | 3.8 | 4.8 | 4.8 | 4.9 | 5.1 | 5.9 |
| Metadata node | Resident | 53 | 67 | 63 | 76 | 76 | 82 |
| | Live objects of 2 KiB or more | 27 | 36 | 28 | 40 | 36 | 40 |
| | Smaller live objects | 7.1 | 8.5 | 7.6 | 8.0 | 8.4 | 8.7 |

The large objects are the mount's read cache, which keeps the last 30 s of reads, and the shards'
write buffers, which fill and flush about every 8 minutes. Between the dumps at 13 and 53 minutes no
call stack grew by more than 1.5 MiB; the largest were receive buffers and tables with a fixed limit.
The rest of the growth lay outside the live heap. The mount's pools had reached 237 threads, and a
thread keeps about 130 KiB of allocator cache and 36 KiB of stack.

| Tried | Result | Kept |
|---|---|---|
| `background_thread:true`, on the guess that idle arenas keep dirty pages | Mount 249 to 329 MiB against 239 to 348, in minutes 3 to 7 of simultaneous runs | No |
| `tcache_max:4096` | Thread caches of 6.0 MiB instead of 7.9, after 3 minutes | No |
| The same with `narenas:4` | Metadata node 38 MiB instead of 48; no gain on the mount | No: its cost in contention was not measured |

Two hours at 939b954, with the extended check and jemalloc's `stats_interval` instead of the profiler.
Other tests shared the machine during the last 25 minutes of seed 1 and 15 early minutes of seed 7.

| Process | Seed | Resident, each 10 minutes | Allocated |
|---|---|---|---|
| Mount | 1 | 364, 422, 417, 424, 393, 372 | 306, 361, 362, 363, 331, 301 |
| | 7 | 395, 411, 426, 435, 453, 426 | 338, 334, 351, 336, 381, 358 |
| Metadata node | 1 | 55, 61, 66, 62, 65, 77 | 40, 45, 44, 44, 49, 55 |
| | 7 | 53, 61, 60, 66, 69, 74 | 40, 45, 42, 46, 50, 55 |
| Migrator | 1 | 54, 54, 50, 40, 48, 43 | 5, 6, 6, 5, 5, 5 |
| | 7 | 47, 42, 51, 64, 59, 51 | 7, 5, 5, 5, 6, 6 |

The mount's pools never shrink: with seed 7 they rose from 133 to 288 threads. The metadata node's heap
grew by 10 MiB after the second interval, and was back at 47 and 48 MiB during the final audit. That fits
write buffers that fill and flush, but these runs did not attribute it.

## Sanitizers on 8 cores

Three test clusters under ASan and UBSan exhausted 32 GB, and a quarantine of 32 MB did not help. Each
process relocated 109 MB of UBSan's source locations. Without PIE, a process starts with 43 MB of
private memory instead of 144.

TSan reported no race at a2bd70e. One of its 385 tests failed with `ESTALE` from the rename of a
directory that another mount had moved, which 481bfc0 fixed. After that commit, 13,500 such renames
passed through leader crashes, with the timeout of the mount's own path walk cut from 100 to 3 ms.

At 939b954 neither sanitizer reported anything, but two of 455 tests failed under TSan:

| Test | Failure | Correction |
|---|---|---|
| `test_rmdir_that_overlaps_an_exchange_leaves_the_other_directory_usable` | `ENOTEMPTY`, which is right if the `rmdir` precedes the exchange. We infer that the mount served it before SIGSTOP took effect | It waits until the mount has stopped |
| `test_killed_migrator_loses_nothing_and_leaves_no_orphans` | It found no orphan to check: the allocations that it saw before the kill were gone when it listed them again | It checks the allocations of both listings |
