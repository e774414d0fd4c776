# A leader that only its peers can reach

## Problem

Raft replaces a leader that loses its majority, but not one that loses its clients. A leader cut off
only from mounts kept leading, and they waited until the partition ended. Cut off only from depots, the
leader of shard 0 declared them all down, and writes failed. The test of this fault checked only that
the load recovered afterwards.

## Options

| Option | Assessment |
|---|---|
| The leader steps down when its clients fall silent | Reasoned only: dead clients look the same, and one cut-off mount in 2,000 does not show |
| Clients ask a follower to take over | Reasoned only: two mounts that reach different nodes would move the leader back and forth, and any client could disturb a shard |
| Followers forward every request that reaches them | Reasoned only: leases need the heartbeats too, and clients must still decide where to send |
| **A peer relays, when probes show that only its path works** | Chosen. Raft is untouched, and each client decides for itself |

A relayed request is opaque to the peer, which adds the caller's name and role. Leases stay safe,
because they count from when the client sent its heartbeat. A change of path repeats the outstanding
calls, as a change of leader does, and sessions make that harmless.

Switching on silence alone would have sent every client's calls through a peer whenever a leader was
paused or slow. So the direct probe gets a head start of 150 ms, and only an answer through the peer
switches the path.

## What went wrong

The first version also forwarded the certificate's serial number. The simulation issues certificates
outside its seeded generator, so its test of replay in another process failed. No handler needs the
number: the relaying node checks revocation.

## Failover with a dead mount

A new leader waited 1.26 s for every mount that had not been evicted, which takes four lease periods.
With thousands of mounts one is nearly always dead, so every failover took 2.0 to 2.4 s, and planned
restarts stalled too. A log entry now suspends a mount once its leases have expired, and another must
be applied before any renewal. That costs two entries a shard for each outage of a mount.

Replicating each lease's expiry would also cover a mount that dies together with the leader, but needs
clocks that agree and an entry for each renewal (reasoned only).

## A mount killed together with its watchdog

Not fixed. A thread that is inside an invalidation waits uninterruptibly for a kernel lock whose holder
waits for the dead process, and it keeps `/dev/fuse` open, so the kernel does not abort the connection.
The first option [was tried](bugs/K28-killed-watchdog.md); the others were reasoned only:

| Option | Why not |
|---|---|
| Invalidate through a cloned device, in a thread with its own descriptor table | Ends the requests that the process had read, but not those still queued |
| The kernel's request timeout | Also aborts a mount with a long lock wait, or one that is merely paused |
| Move the watchdog to another cgroup | Escapes the administrator's service manager |

The watchdog is now exempt from the OOM killer, which removes the accidental case: an OOM kill of the
whole cgroup.
