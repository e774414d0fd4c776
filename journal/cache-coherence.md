# Cache leases and leader discovery

**Problem.** Mounts must cache attributes and entries, yet no mount may serve a value once its change
is acknowledged (I7). A killed or paused leader may stall clients for less than 2 s, and the election
alone takes 0.5 to 0.75 s. Only the chosen design was built; the alternatives were only reasoned.

## Choices

**One long poll for each client and node.** A periodic heartbeat would delay a revocation by its
interval, and a connection from node to client needs a listener on every mount. A held request costs
one round trip for each revocation, and also carries liveness, renewals, signals and the map version.

**Leaders announce themselves.** The usual client times out on the old leader and then follows hints.
Its timeout must exceed the slowest legitimate reply, and adds to the election. Here each client
polls every node, so it hears of a new term as soon as that leader serves. The cost is one idle poll
for each client and node every 3 s.

**A renewal carries the revocations.** The first idea was to withhold renewals until revocations are
acknowledged, but then one slow kernel invalidation ends all of a mount's leases. Instead the wait
has a fixed deadline: the holder's expiry at the time of the revocation.

**Races are resolved by hash buckets.** The leader stores the last changed index in 16,384 buckets,
and the client the last revocation in 1,024. Exact tables would need registration and cleanup for
each request in flight. A collision only forgoes a lease.

**No revocation before a planned transfer.** The new leader collects every mount's report anyway, so
a transfer uses the same path as a failure.

## Wrong guesses, found while reasoning through the races

- Removing the caller from the table on its own change. Its reply may still be in flight when another
  mount changes the key again and is acknowledged. The caller now stays a holder.
- Comparing a revocation's log index with the grant's. A snapshot is published before its batch is
  revoked, so a grant can be newer than a revocation that removes its holder. Any revocation since
  the request was sent now voids the grant.
- A command that timed out still counts as the client's own, but nobody reads its reply. The client
  drops the shard's leases and accepts none until that command is fenced.

`CacheCoherenceTest` runs both sides with delayed, reordered and lost messages.

## Measurements

Three nodes, four shards and two mounts on one 32-core machine with a load average of 45 to 75 from
other work. Eight threads each created and truncated a file on one mount and checked its size on the
other. The figure is the longest iteration; each fault ran three times on disk and three on tmpfs.

| Fault on a leader | Longest iteration, s | Stale sizes or errors |
|---|---|---|
| SIGKILL | 0.86 to 1.13 | 0 |
| SIGSTOP | 0.66 to 0.93 | 0 |
| SIGTERM (transfer) | 0.28 to 0.29 | 0 |

The 0.28 s looked like the 300 ms hold time of a heartbeat. It matches the mount's wait for the
kernel's 250 ms timeouts before it reports that it dropped the old leases.

A `chmod` of a file that a stopped mount had cached took 1.34 s, and the next one 3 ms. A leader
failure while a mount is also dead costs the election plus 1.575 s (reasoned).

With `meta_benchmark --idle-mounts 500`, three nodes and 500 clients with four sessions each used
0.71 cores together, against 0.07 to 0.09 with none.
