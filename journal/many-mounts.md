# Costs that grew with the number of mounts

## Lock waiters

**Problem.** An unlock woke every waiter, and each sent a commit of which one succeeded. A model-run stress test counted about 225 requests
for each lock with 64 mounts, and one waiter starved for the whole run.

| Option | Result |
|---|---|
| A stored queue, and a grant in the unlock's own command | Rejected by reasoning: a grant to a caller that a signal has interrupted must be taken back, and each wait is a commit |
| Turns in the leader's memory | Chosen. They only order the waiters, so a lost turn cannot break mutual exclusion |
| Make readers wait behind a waiting writer | Rejected by reasoning: that creates deadlocks which Linux does not have |
| Always ask for a turn first | Rejected by reasoning: one more request for every uncontended lock. Only a mount that has recently waited asks |

With 64 mounts that increment one counter under `flock`, in two runs each on a loaded machine:

| | Before | With turns |
|---|--:|--:|
| Requests for each lock | 209; 203 | 106; 99 |
| Median wait, s | 2.1; 3.7 | 5.0; 4.9 |
| Longest wait, s | 12.6; 10.4 | 6.1; 6.5 |
| Locks a second | 20.1; 12.4 | 12.2; 11.6 |

The waits became even, but the rate did not rise. Without writes, a test with 6 mounts requires fewer than 3 commits for each lock and unlock.

## Changes of a file that all mounts have open

**Problem.** Each of those writes revoked the file's record from the 63 other mounts, and each of them sent a request to lease it again.

| Option | Result |
|---|---|
| A waiter gives up its lease until it has the lock | Rejected by reasoning: its kernel uses the size of a file with a writable handle without a request (K18) |
| The leader remembers which grants were required, and renews those | Rejected by reasoning: a second bitmap for each key, and it would keep revoking from mounts that have closed the file |
| The heartbeat names the inodes that the mount would lease again, and its reply has their records | Chosen. It lives in `ShardClient`, which answers the mount's request from that reply, so the mount's own steps are unchanged |

With 64 mounts on 12 cores, in one run each of `python3 -m bench.many_mounts --groups locks`: 81 requests for each lock before, and 14 after; 78
and 83 locks a second. On an idle machine it is 12.7, so **the target of 10 is still missed**. About eight belong to the lock, the read and the write;
the rest are periodic requests and repeated waits. The revocations and their acknowledgements travel in heartbeats, which these figures do not count. **A write therefore
still costs a heartbeat and a kernel notification on every mount that has the file open**, and on one machine those limit the rate.

## Lease holders

**Problem.** A shard counted one grant for each mount and key. 64 mounts overflowed its table with 3,000 files, and 2,000 mounts could
share 49 files.

| Option | Result |
|---|---|
| One lease for a whole directory | Not built. A write to any file would revoke it from every mount, and a file's record does not name all its directories |
| Replace a long list of holders by "everyone" | Rejected by reasoning: a change would then wait for mounts that never read the key |
| A sparse bitmap of holders for each key | Chosen. A key with 2,000 holders takes 3 units of the limit instead of 2,000 |

By that arithmetic, a shard keeps 98,000 files for up to 768 mounts, and 32,000 files for 2,000 mounts. [J58](bugs/J58-lease-table-capacity.md) has raised that since.

With 64 mounts that repeat `stat` on 3,000 files, in one run each: 1.07 requests and 1.99 revocations for each call before, and 0.01 and none
after; 4,969 and 25,487 calls a second. 2,000 holders have only a unit test.

## A file that all mounts read

**Problem.** 64 mounts read one 6+3 file of 48 MiB from depots of 12 MB/s. The depots delivered 2.6 to 3.7 bytes for each byte that was read.

**Wrong guess.** That hedges caused all of it. A budget of bytes for them did not help, and with 2 hedges for each mount the excess was still 52%.
The rest was read-ahead. A stream counted as idle 2 s after the *start* of its last read, so a read behind long queues made it discard its prefetched
bytes and request them again, which made the queues longer.

These are single runs on a loaded machine, where the throttle is the limit:

| Change | 32 mounts, 24 MiB: depot bytes for each byte; hedges; seconds | 64 mounts, 48 MiB: depot bytes for each byte; seconds |
|---|---|---|
| None | 1.63; 359; 12.5 | 3.69; 155 |
| No hedge while a read's other requests are queued too | 1.52; 64; 11.3 | |
| That, and a stream is not idle while it waits | 1.01; 5; 7.5 | 1.00; 29 |

The six depots with the file's data are still reported as `impaired` afterwards, which misses that target. They are in fact overloaded.

## A directory that other mounts change

The kernel asks for a directory's attributes in each permission check, and the mount cannot tell that from a `stat`. So while other mounts change
the directory, each path through it costs a request. A create in a directory of 12 busy mounts takes five: three of those, a lookup and the command.

| Option | Result |
|---|---|
| A lease on the directory's permissions alone | Rejected by reasoning: the same reply would give `stat` old times |
| Withhold leases for as long as the changes continue, instead of for 1 s | Built, and dropped. Revocations fell from about 0.5 for each create to under 0.2, but 12 mounts created 1,630 and 3,351 files a second against 1,662 and 2,608, and one creator beside a poller was no faster |

`ls -l` of 3,000 files ran at 16,000 entries a second alone, and at 4,600 while 32 mounts created 640 files a second there, in one run on a loaded machine.

## What remains

- A change of a shared open file costs work on every mount.
- The requests for a changing directory's attributes.
