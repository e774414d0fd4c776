# Observing protection

## Problem

A heartbeat tested only `statvfs`, which a shut-down, read-only or frozen file system answers from
memory. Three disks that failed 17 s apart destroyed a mirrored file beside three spare depots, with
`status` ok. A copied `data_dir` took over its running depot's ID. Repair, `fsck` and `show` each had
their own idea of health, and none looked at the depots' labels after placement.

## What a probe does

| Option | Verdict |
|---|---|
| Count only the errors of real requests | An idle depot has none, and cold data is the common case. Kept as a second source |
| Create, write, sync and delete a file | Not built: 600 depots on one machine would force 150 journal commits a second |
| Send the probe through the scheduler | Not built: it would keep a worker thread alive in each idle depot. The scheduler records its progress instead |
| A direct read, a direct synchronous overwrite, and an unnamed file that is never written back | Chosen. The unnamed file needs an inode, quota and permission, and no I/O |

Cost for one idle depot: 34 depots, 4 shards, a 60 s lease period, ext4, 24 s of `schedstat`. Both
programs ran once, at the same time, on a busy 32-core virtual machine.

| | CPU, µs a second | Wake-ups a second | Extrapolated to 600 depots, without metadata nodes |
|---|---|---|---|
| Without probes | 1,921 | 22.4 | 1.15 cores |
| With probes every 4 s | 2,182 | 25.7 | 1.31 cores |

The disk probe's thread takes 143 µs of that, and the network threads 104 µs more than before.

## Slow, or hung

A timeout on the probe alone would rebuild a busy disk and so load its neighbors. So a hang also needs
5 s without any other completed write, and then the usual repair delay. Refusing new fragments on a
slow depot would stop a tier that has no spare depot, so placement only prefers the others.

A disk whose writes fail is rebuilt, but its fragments still count as readable. With one failed state,
`fsck` would have called a readable file lost when the syncs of all its copies failed.

## The advertised address

A ping from the depot to itself finds a wrong address and stuck threads, and is wrong in two ways.
Behind NAT it may never succeed, so clients contact such depots, and their requests disprove it. It
also misses firewalls, so clients report silent depots. Those reports alone cause no rebuild: one client with
a bad link could otherwise take every idle depot down. Probing all depots from all migrators was
rejected for its 360,000 connections.

That left a depot behind a firewall `ok` in an idle cluster, and never rebuilt. Probes between depots
were rejected, because nothing else needs those links. Each migrator now probes at most 64 depots. After a
report all clients contact the depot, and it counts their requests, which needs no vote among clients.
The probes exposed a wrong guess: requests that still came to a former address passed for NAT.

## Repeated outages

A depot that was killed for 5 s of every 6, with a repair delay of 7.5 s, was not rebuilt in 60 s. Its
outages now add up. Two are not enough, because a host that returns from repair is often restarted once more.

## Copies

A stopped depot's copy cannot be told from a moved disk, and need not be: lease renewal finds the
fragments that it lacks. Only two live processes are a fault. Refusing a registration while the depot is
up is not enough, because the copy retries and wins at the original's next restart. A process that has
seen another instance therefore waits until the depot is lost.

## Placement

A stored "relabelled" flag would have missed disks that were moved under an older program. Each leader
instead compares labels in memory, and scans all segments slowly for what happened before its term.

## Wrong guesses

- After a disk froze, `show` still listed its depot two minutes later. Appends that waited for their
  120 s timeout were suspected. The fragment was in fact empty, in a short final stripe, as its
  `state` says. The search did find that a repair never gave up on a stalled target; it now
  does once the target is down.
- A depot without descriptors seemed to abort. That was the fault shim, which needs one for its log.
