# What separate machines showed

`docs/scaling.md` has the figures and the set-up. This entry lists what broke or misled at each size.

| Size | Observation | Cause | Action |
|---|---|---|---|
| 16 hosts | `exnode status` warned that every empty tier was nearly full | It compared free space with the size of a file system that other data had filled | The warning uses the depot's own bytes |
| 16 hosts | Under saturating writes, each mount judged 5 to 20 appends stalled per GiB and sent them again | A saturated 2-core host is silent for longer than the 250 ms threshold | Left. It costs bandwidth but no error, and a longer threshold would break the 0.5 s stall target |
| 16 hosts, power loss | Twice in 13,560 reads, a read at the end of a file missed an extension that another mount had saved 140 ms earlier (P2) | The kernel drops an attribute reply that races with another change to the inode, and keeps its old size | Fixed in the mount; see `kernel-caching.md`. Clock skew was the first guess, but it measured 13 ms |
| 16 hosts, power loss | One killed mount never exited, and its users hung | Its watchdog was killed at the same moment, while an invalidation waited in the kernel for a page that a pending read had locked | The kernel offers no way out but an abort. `umount -f` does that, and the runbook says so |
| 16 hosts, power loss | After a restart, depots logged damaged allocations, once three copies of one segment; no read failed | Journal replay recreated an allocation that was already released, without the large appends that had bypassed the journal, and a reader with a stale layout met the hole. It first looked like lost data | Replay drops such an allocation. A unit test reproduced the same checksum error |
| 16 hosts, power loss | A buffered read returned zeros for 80 kB that another mount had appended | A concurrent `stat` raised the kernel's size while the READ was in flight | Fixed in the mount; see `history-check.md` |
| 128 hosts, one 200 GB file | 21 of 127 migrators copied nothing, and the busiest copied five times the median | Inferred from the code: the space budget makes claims scarce, polls time out and return in a stable order, and the oldest poll was served | A claim goes to the migrator that has waited longest for one |
| 128 hosts | Rebalancing logged 414 failed claims within 20 s while a tier emptied | It excludes all depots but its targets, and placement then failed | Left; nothing was moved or weakened |
| 128 hosts | Migration reached 52% of linear | Claims were queued at a job's start, so it ended with the slowest host | See below |

The first swap run gave no result: it verified 1.6 million small files before it printed anything, and
hit its time limit. The benchmark now prints its figures first.

## From 52% to 84% of linear

| Change | Problem |
|---|---|
| A claim goes only to an idle worker, and orders shrink towards a job's end | A job was divided statically |
| A migrator prefers a source on its own host | Each byte cost 2.5 network bytes |
| New segments avoid a depot that a worker mostly waits for | Each stripe waited for its slowest depot |
| Orders shrink until the space budget holds eight for each migrator | The 200 GB file began with 72 orders for 512 workers |
| [Stall timeouts follow congestion](stall-detection.md) | False stalls repeated uploads |

The figures for each change alone were lost, so only the sum is known, and the runs also grew from 1 GiB
a host to 2 or 3. One run each:

| Hosts | → 6+3 before, MB/s | After | 200 GB file before | After |
|--:|--:|--:|--:|--:|
| 16 | 804 | 958 | | |
| 32 | 1,278 | 1,756 | | |
| 64 | 2,156 | 3,370 | | |
| 128, then 126 | 3,329 | 6,320 | 123 s, 106 migrators | 44 s, all 126 |

I had assumed a network of 170 MB/s a host. With every host sending and receiving, it gives 98 to 132,
because the tunnel runs on the hosts' two cores. Migration sends 105 to 110, so only fewer bytes would
help: it sends 2.1 for each byte on 126 hosts, against 1.5 if every source were local. The rate is flat
from the second tenth of the run to the ninth (6,170 to 6,738 MB/s), so the tail is gone.

The single file still starts slowly: 1.9, 2.8 and 4.0 GB/s in its first three tenths, then 4.7 to 5.7.
The cause was not found. Two of 128 machines had no working network, hence 126.

## Rebuild

Direct writes had left a few dozen large fragments on a depot. The benchmark now loses a depot after the
migration, whose smaller orders leave hundreds. That is still at most one for each worker from 64 hosts
on. On 64 hosts, 81% of the bytes were rebuilt in the first 3.2 s and the rest took 3.3 s; no claim
failed. I suspect a slow disk, as the next migration logged 2 s stalls on three hosts, but did not
confirm it. A steady rate would need more than these hosts' 24 GB of disk.

## Metadata

| Observation | Cause | Action |
|---|---|---|
| 3 nodes swapped 105,000 files a second, and 6 only 151,000 to 158,000 | Each host's tree lay below the depth at which directories are spread. The fullest of 24 shards had 7 trees, against a mean of 2.7 | The benchmark runs at the root, so 16 directories a host are spread |
| Spread, 6 nodes gave 135,000 to 170,000, no more than before | The guess above was incomplete. In the 12-node run, one of these machines had 0 to 11% of its CPU idle while another had 17 to 33% | Left. Existing directories never move, and every replica applies every command, so moving leaders would not help |
| Users' p99 was 4x of idle on 3 and 6 nodes, and 1.28x on 12 | The slowest calls begin during the job's scan: 60 of 61 on 6 nodes, and 37 of 59 on 12. The scan ignores the bandwidth limit, and all shards of a node run it at once | Open. Pacing the scan would lengthen a job, whose copies wait for its end. It was not built |

The earlier ratio of 5.7x was measured from a mount that shared two cores with three depots and a
migrator, so it cannot be compared. From a mount of its own, before background commands were admitted in
rounds and with the unspread trees, 6 nodes gave 2.3x at 46,790 swaps a second. Three nodes gave 1.25x at
12,227, which is the same load for each node as 49,000 on twelve. The rounds did not lower the ratio
here, though the runs differ in more than that.

## Power loss of all machines at 8f518a2

The injected power loss kills every process and drops unsynced writes, but keeps the kernel.
Twice in one run it did not complete on one machine. After the first, a mount failed to start, because
its metrics port was still in use. We infer that its killed predecessor was stuck in the kernel, as in the
table above, and had not exited yet after `umount -f`. The recorder then ran on the local directory under
the mount point until the next power loss; those ten logs were left out of the check. A second run, which
waited 3 s after `umount -f`, completed the fault on every machine.

## Priorities beside jobs

**Question.** On one machine, all hosts share a kernel, its run queues and its memory, and links and disks are emulated. Do the idle class,
the link probes and the latency guard keep jobs within 1.25x when each host has its own kernel, network stack and disk, and nothing is
capped? What share of the rate without jobs remains? The target is 70%. The smallest site that can answer has ten storage hosts, one more
than 6+3 needs, three metadata hosts and two clients.

**Answer: no.** Commit b00c6fa kept 27 and 35% of its rate, and 1fbb2f0 32%. `docs/performance.md` has the table. The runs used
`bench.site.host --steps alone windows --load 0.4 --samples 2000 --window-seconds 5 --mebibytes 7000`, with data on the hosts' own disks.

- A first run at the full load gave 299 MB/s at 3.27x, and says little. A create took about 22 ms there, so each client's 100 a second queued for
  up to 25 s, even in the pauses. The load was then lowered.
- The controls of the writes were 1.1 to 2.0, and up to 19 for creates. Only the reads were resolved, once for each version: 1.45 [1.32-1.90] with a
  control of 1.04, and 1.72 [1.14-1.98] with 1.02 for the release.
- In one run, synced writes rose from a p99 of 42 and 53 ms to 136 and 173. It was not traced. Here `ssd` and `capacity` share each host's disk,
  which the emulation does not have, and the tunnels use the hosts' cores outside the idle class.
- We had guessed that the emulated hosts' shared memory and caches set the ratio on one machine. These runs do not confirm that, as the ratio is no lower here.
- Migrators resent 0 to 69 segments in a run without any fault. A GB cost 8.7 to 10.0 CPU seconds without jobs, against 7.9 for the release.
- Three pairs were planned. The release's second run reached its time limit of 9 minutes while it verified, and the third pair was not run.
  Writing and deleting data sets took most of each run.

**Remains.** Longer runs with more samples, a disk for each tier, and a trace of the slow writes.
