# Keeping lateness from adding load

**Problem.** With [2,000 mounts](full-size-run.md), 2,000 simultaneous appends to one file raised the median `stat` of other files from 10 to 600 ms. The counters showed why:
the leader of shard 0 did not have that file, and had lost 45% of its time to the hypervisor. A little more traffic made its heartbeats late, every mount dropped its leases
on the root directory, and its `get_inodes` requests rose from 759 to 12,616 in 5 s. On one machine, a leader with a fifth of a core showed the same feedback.

None of the changes below has run with 2,000 real mounts. The measurements are from four cores of a machine with a load average of 130 to 850, so only counts and CPU time mean much.

## Leases after a lapse

| Option | Result |
|---|---|
| Longer leases in a large cluster | Rejected: a dead mount would delay a change for longer than the documented 1.31 s |
| Serve heartbeats ahead of requests | Not built. Reading the sockets is much of a request's cost, and acknowledgments are heartbeats too |
| Ask for no hold while renewals are late | Not built. It would tolerate a latency of 600 ms instead of 300, but triple the heartbeats just then |
| **Keep the leases, and let the next renewal make them valid again** | Chosen |

The leader already kept a silent session's revocations, and a grant that arrived during a lapse already relied on that. So only the client changed. The kernel's pages and ACLs are still dropped
at a lapse. A mount that holds a grant no longer polls or retries, as no request could make the lease valid sooner. After a pause of 2 s, `stat` of 100 cached files cost 100 requests before; the test now
requires under 50.

Reading the code for this found a race. A relayed reply runs on another thread than a direct one, so its renewal could take effect before the cache had seen an earlier reply's revocations. A renewal is now ignored
until then. No test shows that race.

## The rate of heartbeats

A lease counted from when its heartbeat was sent, so it had to outlast two holds of 300 ms. If the node renews again when it answers, and says how long it has held the request, one hold of 600 ms leaves the same
slack, and a change still waits at most 1.26 s for a dead mount.

| 2,000 idle clients, 3 nodes, 12 shards; one run each | Requests a second | Cores of the nodes | Of those, threads that serve requests |
|---|--:|--:|--:|
| Before | 20,711 | 1.47 | 1.39 |
| Long holds, and a thread for the replies | 10,326 | 0.87 | 0.45 |

`bench.scale_sessions` showed almost no gain at first (1.24 to 1.30 cores before, 0.97 to 1.36 after). It samples right after the clients have connected; the table is from 8 s later.

The long hold starts at 128 sessions, because it delays hints and deletions, and gains nothing in a small cluster. Letting an idle mount stop renewing was rejected by reasoning: the jobs call every 2 s, so most calls
would first wait for a renewal.

## Rounds, and the thread that sends them

Two files, 200 mounts, and a leader with a fifth of a core; revocations and `get_inodes` for each append:

| Program | Revocations | `get_inodes` | Elections |
|---|--:|--:|--:|
| Before | 8.9 | 12.7 | 1 |
| Leases after a lapse, long holds, the reply thread and the delay of handovers | 13.6 | 6.8 | 0 |
| Those, and a pause after each large round; three runs | 6.7 to 7.9 | 6.8 to 8.0 | 0 |

**Wrong guess:** that fewer refreshes would be the whole gain. They made each round faster, so more rounds fitted into an append. A round follows its predecessor at once, and a holder's own requests wait behind it.
The pause gives them half of the time. It is skipped when no change is waiting, so a single writer does not pay for it.

A round's 2,000 replies used to leave from the thread that started it, which was the apply thread or one of four that serve requests. They now leave from their own. That gain was not measured by itself.

## Late sessions

After the power loss of all metadata nodes, the slowest node sent 89,291 revocations in 5 s. Hundreds of sessions had not yet reported that they had dropped the earlier terms' leases, so each synced write asked each of
them, which delayed those reports further. Writers now wait while 8 or more such sessions remain and one has reported in the last 1.26 s. This has only a unit test.

## Maps

Each change of a depot's health made 2,660 clients fetch about 70 KB (computed), with a timeout of 1 s, and woke 16,000 heartbeats. A client now gets only the depots that differ from its last map. The base is named by a
digest and not by a version, since a rollback can repeat a version. An update of all depots' free space, at most every 3 s and usually every 31, is still nearly a whole map.

## Handovers

A node hands over its shards when its round-trip time to its peers is 30 ms. A burst of requests causes that too, and a transfer makes every mount lease its cache again.

| Option | Result |
|---|---|
| Use the least round trip instead of the longest | Rejected by reasoning: it misses a lossy or narrow link |
| Ignore slowness while the node's threads are busy | Rejected by reasoning: the threads were half idle in the large run, and a starved host's are always busy |
| **Require slowness for 200 ms for each session beyond 32, up to 30 s** | Chosen |

A host that really is slow now keeps a large cluster's shards for 30 s instead of about 2. Load that keeps one node slow for longer than that still causes a handover.

## Probes of slow depots

While all mounts read the same 100 files, about 1,800 of them reported depots as slow every second, and `status` showed one as `impaired`. **Wrong guess:** that one client's word had been enough; the map only names the
first reporter. Each client sends 16 probes in a round, which makes about 10,000 a second for each of the three depots (computed), beside 3,300 reads. All clients also chose the same control.

A probe's reply now has the depot's rate of requests. A late depot with 1,000 a second, and four times the control's, is left alone for 30 s. A count of distinct clients was rejected, since under striped I/O every depot of a
large cluster has many. This has only a unit test.

## What remains

- During a lapse, each path walk needs requests.
- When 2,000 clients start on four cores, a node's queue of handshakes can exceed 2 s, and 1 to 423 of them then used a relay for a moment (37 to 207 before). After a node's restart such a relay shortens the outage, so it stays.
- `keep_reservations`, `report_load` and `report_latencies` still cost about one request a second each for every active mount.
