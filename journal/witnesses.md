# Fixed witnesses

## Problem

A change that a replica lacked was stored on any one depot, and a restarted node voted once it had heard whichever
depots reported within 3 s. The two sets need not intersect, so K6's expected failure lost a confirmed `mkdir`. Earlier
entries called that unavoidable, because the majority "must serve". The promise is only that the data survives, so
a shard may wait.

## Options

They were compared by reasoning unless a test is named.

| Question | Option | Result |
|---|---|---|
| Who must answer | Every voter | Any restart while a node is down stops the shard |
| | Write to 2 of 3 witnesses, and read 2 | With two rooms, the loss of a room with one node and two witnesses stops all changes |
| | **Write to 1, and read all** | Chosen. Changes wait only if a node and all three fail together, and the fastest depot decides the latency. The cost: a restart needs every witness. So the leader drops a silent one after 2 s |
| Who writes | The mount, as before | It would need the current set, and each caller syncs three depots |
| | **The leader** | Chosen. One write serves all waiting callers. Metadata nodes must now reach the depots |
| Where the set is | The cluster map, or the shard's store | A restored node has an old one, and a candidate may not have applied its last entries |
| | **The Raft configuration** | Chosen. A log that passes the old set's check contains the new set |
| Who reads | Each restarted voter, once | A paused leader can confirm an entry after that read |
| | **The candidate, after it has a majority** | Chosen, together with a lease check after each write |
| What a depot stores | The positions of its renewals | They need journal space, and an emptied file looks like one that has seen nothing |
| | **One record for each set ID, rewritten in place** | Chosen. It works on a full disk, and a missing record is no answer |

The older check, against what clients report when they connect, stays. It is unsound alone, but it also stops most
restored majorities, which the rule does not cover.

## Wrong guesses

- That witnesses could begin at metadata version 4, and that older shards could require every voter. Three
  upgrade tests failed: a cluster with a dead node never reaches version 4, so its data no longer opened. Such shards
  now keep the old rule until they have a set, which they can get at any version.
- That only one test demanded the old behavior. Five more needed an old majority to serve, as the setup of another
  check. They now restore the witnesses' records too, or keep a depot down that is no witness.
- That a follower never acknowledges more than its leader's log. With K7 reintroduced, the simulator aborted on that
  assertion. A committed but unconfirmed entry can be lost under the sound rule too, so the leader now ignores such a response.
- That seed 2847 of the simulation, which confirmed a lost create, showed a flaw in this rule. The flaw was in the older
  comparison of positions (`bugs/K66-loss-after-rollback-mark.md`).
- That a replica which waits to be saved can keep checking appends. It accepted the leader's probe and rejected the batches after it,
  so the two exchanged messages without pause. With duplicated messages they multiplied, and seed 18 of `KeepsInvariantsWhileMountsDie`
  never ended. Such a replica now only repeats its last acceptance.

## Cost

The medians of 400 sequential calls, in ms, in three alternating runs. The cluster had one shard on tmpfs, and the load average was over 140.
The programs also differ in other changes. No difference exceeds the variation between runs; real disks were not measured.

| | 1fbb2f0 | With witnesses |
|---|---|---|
| `mkdir` | 3.1, 2.0, 2.4 | 2.1, 2.1, 2.0 |
| 4 KiB append and `fsync` | 3.2, 2.5, 2.9 | 2.6, 2.4, 2.8 |
| `mkdir`, one follower down | 2.4, 2.7, 2.5 | 2.2, 2.4, 2.7 |
| Append and `fsync`, one follower down | 2.1, 2.3, 3.2 | 3.0, 2.9, 3.0 |

## What remains

- The simulation finds a confirmation without a stored record in few seeds: after one unrelated change, in none of the first 60.
