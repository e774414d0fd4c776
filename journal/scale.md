# What broke at each size

Unless a section says otherwise, runs were on one 32-core machine whose load average was 80 to 210
from other work. Each process got about one or two cores, which made overload easy to reach and wall
times unreliable. Most comparisons are single runs, not alternated. `docs/scaling.md` has the final
figures, and [separate machines](separate-machines.md) covers 16 to 128 hosts.

## 600 depots

**Idle CPU was 3.4 cores**, from 38,000 wake-ups a second at about 90 µs each. A depot woke 45 times a
second: 20 ticks of its metadata client, and three wake-ups for each of 2 heartbeats and 4.6 renewals.

| Change | Effect |
|---|---|
| A depot's client ticks every 250 ms | The depots' I/O threads used 1.5 cores before |
| The renewal interval grows with the depot count, up to P/4 | Renewal and heartbeat threads used 0.9 cores before, and metadata nodes 1.0 |
| Both (not measured apart), with P = 60 s instead of 20 s | 1.2 to 1.5 cores: depots 0.8 to 1.0, metadata 0.4 to 0.5 |

Renewals were later merged into one write for each metadata node (`leases.md`). The
interval alone bounds the whole cluster at 400 requests a second once P/4 allows it. The cost is that
released space returns later in a large cluster. A depot preallocates nothing that matters: 5 MB of
memory, and 43 MB of files for all 600.

**A restart of all depots** cost the metadata nodes 12 CPU-seconds. The guess was the 600 rewrites of
the cluster map. The profile put the apply thread below 10% and libcrypto at 60%. A second guess, that
Ed25519 certificates would be cheaper, was wrong too (9.2 ms a handshake for both ends, against 5.9 to
8.8). The host's OpenSSL configuration preferred P-384 for the key exchange; with P-256 it is 2.0 ms.
The restart fell to 5.8 CPU-seconds and from 6.0 to 3.7 s. The longest stall in live tiering fell from
5.1 s to 1.0 s, probably because a mount's first read from each depot needs a handshake.

Each map version woke every long poll, up to 20 times a second. Announcements now follow the clients'
fetch interval. This was reasoned, not measured.

**On a dedicated 8-core machine, live tiering stalled jobs for 2.8 and 3.6 s**, against 50 ms without
migration. I first blamed handshakes again, but the stalls lasted through the last five of six migrations in
a run pinned to 8 cores. That run was 89% busy, and the open-loop jobs queued behind the migration.
The kernel spent 31% of all samples on allocating and zeroing pages, for tmpfs and for huge pages, which
is slow in these virtual machines. With 32 cores the stall is 0.68 s. Pacing watches a device, so it does
not see this. Left, because no real host runs 600 depots.

**Idle CPU depends on the host's cost of a wake-up**: 1.3 to 1.6 cores on the 8-core machine, 1.9 to 2.3
on the 32-core one. There, beside other work:

| Threads | Wake-ups a second | Cores |
|---|--:|--:|
| Depots' metadata I/O | 6,365 | 0.67 |
| Depots' heartbeat and renewal | 3,274 | 0.40 |
| Metadata nodes' I/O | 5,014 | 0.59 |
| Metadata nodes' workers | 3,221 | 0.33 |

Half of the metadata nodes' samples are in system calls, and no function of ours stands out. Fewer
heartbeats would delay failure detection. A heartbeat without its three thread hand-offs was not tried.

## 2,000 clients

| Problem | Cause | Change | Result |
|---|---|---|---|
| Connecting took 275 s | 6,000 handshakes shared the CPU until nearly all passed their 5 s timeout, and started again | A server runs 32 at once and skips peers that gave up in the listen queue | 14 s, but the load also went from one process to five; 10.6 s with P-256 |
| One client with 16,000 listings outstanding raised the others' lookup p99 from 0.6 to 4.8 s | A connection kept its I/O thread for 512 KiB of requests | It yields after 0.2 ms | 36 ms without, 37 ms with the abuse |
| A stall of 7.7 s after a node's restart | It received leaders after 3 s, while clients were still in its listen queue | A node with such a backlog takes no leader; clients back off from a dead node | At most 4.0 s in the next six runs |
| A full lease table stopped caching for two minutes | Grants only aged out | Above 75%, the oldest generation is revoked at 20,000 a second | Unit test only |

The first version of the yield checked the time only between frames of one read. TLS returned one
frame for each read, so a unit test still saw 1,435 requests pass another connection's.

A flood of commands is bounded by the session's 256 slots on each shard, but it is not free: it raised
the others' write p50 from 2.4 to 54 ms and their p99 from 27 to 298 ms. Sending a session's excess
through the background queue was considered and not built.

## Failover with a dead mount

A new leader waits out the cache leases of a mount that does not answer: 0.5 to 0.75 s of election
plus 1.575 s. The old leader could instead stop renewing early, but a transfer would need its own
rule. The lease is now 1.2 s, which leaves a mount 0.5 s instead of 0.8 s of delay before its caches
lapse.

Writes still stalled up to 3.9 s. The new leader had too many shards and passed the same one on, and
each term restarted the wait. Rebalancing now skips a leadership younger than one pass. Four of eight
runs then took 2.8 s, apparently because the driver killed a leader just after a transfer to it. With
the driver waiting for balance, six runs took 1.77 to 1.95 s, and 2.0 to 2.4 s with 2,000 clients.

A log entry now suspends a mount whose leases have expired, so the next leader does not wait for it.
With 2,000 clients on the dedicated 8-core machine, the longest lookup was 1.80 s in the first failover
after the mount's death, and 0.92 and 0.90 s in the next two.

## 100 million inodes

Through Raft and RPC, 200 million commands would have taken too long, so `populate_cluster` applies
them to the stores directly and restarts the logs. It needs 51 µs of CPU a file at 1 million, 69 at 10
million and 75 at 57 million, a third of it compaction. With under two cores that was too slow, so the
last 43 million files were packed 250 to a segment instead of 14. The profile is flat.

The first cold run at 100 million served only 1,400 of 2,000 calls a second, with a p99 of 3.3 s. The
node was compacting what the generator had left. Two later runs gave 496 and 19 ms, and the difference
between them is unexplained. Queries read the store on the I/O threads, so a slow disk delays all of a
thread's connections; only half of the first run's lookups got a lease. Moving reads that miss the
cache to a worker pool is the next step; only long listings and checks run there so far.

A repeat on the dedicated 8-core machine kept 14 files to a segment throughout, and took 18 minutes to
generate. The first cold p99 was again the worst: 174 ms, then 6.1, 3.1 and 12 ms after the scan. A
file now takes 163 bytes instead of 139, and the scan 5.2 µs of CPU instead of 2.1; I did not trace
either to a commit. The driver had listed the store's files while compaction deleted them, which crashed
one run and gave 165 to 169 bytes in others. It now stops the node first.

## Ten million allocations

Nothing broke. A real allocation takes at least 5 KB of tmpfs, so the generator stores zeros as holes.

## Growth

A new shard whose founder lost its disk had no majority and blocked all later shards. Bootstrapping
all three replicas at once was rejected: an emptied node could found its replica twice under one
identity. No client has used the shard yet, so it is now deleted on each node in turn and founded
again.

Directories went to the shards in turn, so an added shard never caught up. Sending all to the smallest
would make it the only busy one; a large shard now takes one turn in four.

A mount now also compares its creations' median latency by shard. That needs no request and includes the load of other clients and of
the node. Asking the shards for their load was rejected: 2,000 mounts and 64 shards make 13,000 requests a second at an interval of 10 s, which
is already too slow for a job's start. It has unit tests only; 3 to 12 nodes were not measured again, and replicas do not move by load.

## Everything together

`bench.scale_combined` ran once, with 100,000 files; `docs/scaling.md` has the figures. Nothing failed, but a slow leader stalled jobs for 5 s, against
1.1 s without the 2,000 clients, and the clients switched to relays 4,500 times. Neither was traced. What remains is that trace, a run with 100 million
files, which needs a generator whose files have no allocations on the running depots, and rules in place of `exnode migrate`.
