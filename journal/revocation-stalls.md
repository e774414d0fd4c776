# Long calls without a fault, and in planned restarts

## Problem

Hour-long history runs showed calls of 0.77 s during a depot kill, 0.76 s during a planned restart and
1.2 s with no fault. Wrong guess: the pacing changes had made failover slower. `bench.stalls` met every
target in two runs before any change below (depot killed 0.07 s, planned restart 0.09 s). Its load has no
contended names and no mappings, and it never stops a node that leads nothing.

Unless stated otherwise, all runs used 8-core virtual machines with tmpfs. Temporary log lines recorded each
slow FUSE request, metadata call and invalidation under
`python3 -m harness.history --duration 150s --faults none --combined 0`.

## Waits that spread

An entry's invalidation needs its directory's lock. If a request of that mount holds the lock and waits for
the revoking transaction, the revocation takes the kernel's timeout, up to 275 ms. That is by design, but:

| Cause | Change |
|---|---|
| Acknowledgements were cumulative, so one blocked revocation delayed all later ones of that mount and shard | Heartbeats also list completed ranges |
| A transaction's hop without invalidations waited for those of all other hops, in case it was a repetition | It does not, since a repeated hop lists its own keys |
| After a moved directory got a new node, a rename in it waited 275 ms for the timeout that its own lookup had received, under the kernel's rename lock | No entry timeouts there for 3 s |
| Retries on a locked name doubled their delay: a lock of 522 ms cost a lookup 734 ms | The delay grows by 25%. A wait of 250 ms takes about 20 requests instead of 9 |
| A reply also waited for revocations that later changes of its keys had caused | It waits only for earlier ones |

| Version | Calls over 200 ms in each run | 99th percentile of directory moves, ms | Longest call, s |
|---|---|---|---|
| Before | 356, 437, 443, 406, 394 | 274, 282, 288, 284, 278 | 0.72, 0.65, 0.70, 0.71, 1.06 |
| The first four changes | 36, 47, 40 | 81, 74, 69 | 1.10, 1.25, 1.01 |
| All five | 33, 44, 35 | 109, 68, 69 | 0.44, 0.49, 0.39 |

The runs alternated. The first four changes were not measured one by one. The second row's longest calls
are the deadlock below, which the last row's runs did not meet.

## A transfer to a stopping node

One of 36 planned restarts under the history load stalled a shard for 0.89 s. A leader chooses its
successor before the 300 ms notice to mounts. A node that had just returned was chosen for balance, and was
stopped again within that notice; the leader then stepped down for a node that would not campaign.
It now cancels the transfer when the target announces that it stops.

With one node restarted 91 times, 0.5 to 1.5 s after each start, beside a loop of `utime` calls on a busy
32-core machine: at least 25 stalls of 0.52 to 0.76 s before, none above 0.03 s after (one run each).
A stop within the flight time of the leader's last message still costs an election.

Another of those 36 restarts coincided with renames of 0.59 s, which were not traced.

## A page fault beside appends from two mounts

A later change [fixed this](bugs/J20-fault-beside-appends.md).

A READ of the last page waits for the mount's own append to commit. That reply waits for the revocation
by another mount's append, which sets the kernel's size by a walk. The kernel then wants the lock of
the last page, which the READ holds. The walk's timeout of 1 s ends the cycle.

To reproduce it, one mount loops over `write` with `O_APPEND`, `fstat` and a mapped read of the last page,
while another appends with `fsync`. That gave 19 stalls of 1 s in 20 s before these changes, 18 after, and
10 in 10 s on the first release, with no zeros read.

| Option, reasoned only | Objection |
|---|---|
| Confirm the size with a second walk | The first walk then zeroes the next append ([kernel caching](kernel-caching.md)) |
| A shorter timeout for the walk | The same hazard, more often |
| Reply to a commit without waiting for its own mount's revocations | `fsync` would return before that kernel has the size; two mounts that both map still form a cycle |
| Tell the READ the commit's offset before the reply | Removes the cycle, but needs a second reply in the protocol. The most promising |

## Against the first release

`python3 -m bench.stalls`, alternately; the longest stall of each run of three rounds, in seconds. The
current build lacked only the cancelled transfer.

| Event | First release | Current |
|---|---|---|
| No fault | 0.29, 0.38, 0.19 | 0.08, 0.07, 0.09 |
| Depot killed | 0.20, 0.47, 0.22 | 0.06, 0.04, 0.55 |
| Depot paused | 0.29, 0.33, 0.29 | 0.28, 0.27, 0.34 |
| Leader killed | 1.02, 0.86, 0.97 | 0.90, 1.03, 0.89 |
| Leader paused | 1.06, 0.83, 0.93 | 0.88, 0.81, 1.05 |
| Planned restart | 0.23, 0.59, 0.53 | 0.05, 0.06, 0.13 |
| Mount paused | 1.30, 1.32, 1.24 | 1.26, 1.27, 1.27 |
| Orphans | 8.0, 8.0, 7.7 | 7.7, 7.6, 8.1 |

In the round with 0.55 s, the kill itself cost 0.05 s. The stall came when the depots were restarted, and the
first of them logged its start 1.6 s late. The host took 8% of that run's CPU time, so I suspect the host,
but did not show it.

A paused depot costs the fixed 200 to 250 ms of [stall detection](stall-detection.md). A lost leader costs
an election timeout of 500 to 750 ms, and then up to 275 ms for the mounts' kernel timeouts. Mounts
could stop granting those when a leader falls silent; that was not tried.
