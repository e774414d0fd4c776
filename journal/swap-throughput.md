# Swaps and small files: the apply thread, rounds and shard count

**Problem.** Swaps ran at 35,000 to 52,000 a second against a target of 100,000, and files of 16 KiB
at 16,000 to 22,000 against 50,000. RocksDB's skip list and lookups took 85% of the apply threads.

**Roofline.** A file costs each replica a visit, a swap and a task completion: five gets and four
writes. 100,000 a second on four shards leaves an apply thread 40 µs a file. For 16 KiB files, 50,000
a second are 2.05 GB/s of reads and writes, so the disk is the limit there.

Unless stated, figures are from an 8-core AMD EPYC VM that ran the whole cluster on one disk: 3
metadata nodes, 4 shards, real syncs, files of 256 bytes. Its host had other tenants, and equal runs
differ by up to 30%. Runs of `bench.live_tiering` verify every byte; the comparisons below reuse one
stored data set and verify only what the users' operations read.

## What each change gained

400,000 files, one migration a run, three rounds over all versions. Each row includes those above it.
Rows alternate between 6+3 and 10+4 as the target.

| Version | Swaps/s | Apply time, µs a file and replica |
|---|---|---|
| RocksDB's memtable | 28,700; 31,600; 32,800 | 54; 50; 50 |
| Write buffer, iterator for runs of gets, usage written once a command (ba33f3d) | 49,400; 47,400; 64,600 | 25; 27; 21 |
| Scan on the leader, visits in inode order (82d4372) | 60,700; 62,300; 54,900 | 14; 15; 17 |
| A migration's reservations no longer count as users' commands (edb70a2) | 86,900; 76,400; 87,000 | 13; 14; 12 |
| No change to this path (a2bd70e): the noise | 74,500; 91,400; 74,100 | 14; 12; 14 |
| Filter in each hash bucket, neighbors in one cache line, keys without allocation (74d8f88) | 95,700; 100,400; 89,800 | 11; 10; 11 |

The parts of one commit were not separated. In the last, `WriteBuffer::find_record` fell from 21% of
the apply threads (32 cores) to 6% (8 cores); their profile is now flat. Completing a task within its swap would save a
third of the commands but hardly any apply time, so it was only reasoned about.

`bench.live_tiering --scenario swaps` over 1 million files gave 116,057 swaps a second for 26 s before
the last change, but **80,309 for 62 s** on the final code, over an hour later (43,241 beside users, at a
p99 ratio of 5.1). The alternating runs show no regression. The host's load or the data set, which the
second run wrote on tmpfs, may explain the difference; neither was checked. Two single migrations of 1
million files on 32 cores gave 118,001 and 109,701 before the last change.

## Small files

100,000 files of 16 KiB moved from mirror to 6+3 at 44,848 a second on 8 cores. On a 32-core VM, six
migrations gave 24,900 to 42,900. In the fastest, the disk was busy throughout (1.57 GB read and 2.30
GB written in 2.33 s), and all twelve apply threads together used 3.6 s. The slowest spent its first
1.7 s of 4.0 in the kernel's clearing of fresh huge pages, which this VM's host must first back. Metadata
is no longer the limit. The final code's one run there gave 23,547, which is 44% of that disk's 877 MB/s
by `fio`; it was not profiled.

## Users' latency: rounds

With a budget only on commands in flight, a job's scan ran at full speed, and in one run 23 of the 32
slowest `stat` calls fell in the first 2 s of 10. Background commands now get a fixed share of a
contended shard, in rounds that start together on all shards, which then share log syncs.

500,000 files, limited to 55,000 a second, one run each. Idle p99 was about 5 ms for chmod and 2.5 ms
for stat.

| Admission | Swaps/s | Disk flushes | p99 of chmod, stat, ms |
|---|---|---|---|
| 1 ms in flight | 45,600 | 29,000 | 31, 15 |
| 1 ms every 4 ms | 44,000 | 23,400 | 26, 13 |
| 2.5 ms every 10 ms, two runs | 48,100; 53,800 | 18,600; 17,100 | 31, 12; 23, 10 |
| 5 ms every 20 ms | 51,300 | 15,700 | 32, 12 |

The rows with rounds also had random flush thresholds (see below). Rounds save a third of the flushes
and spread the tail over the job, but **the p99 gain is within the noise**. 2 ms every 8 ms was chosen
between the two best rows. The price is a cap beside users' commands: 18,000 to 26,000 swaps a second on
one shard.

**The target of 1.25x is missed on this machine, at 4x to 6x.** The cluster then uses 5 to 6 of the 8
cores. Of 53 CPU-seconds for 500,000 files, apply threads took 17, metadata I/O threads 7, compaction
6, planners 5, FUSE 5 and the log 3. Log syncs above 1.6 ms rose from 0.3% to 7%. As a control, four
busy loops under `SCHED_IDLE`, with no migration, raised the p99 of chmod, rename and stat 1.7x to 1.9x; a
busy machine turns [polling](polling.md) off.

| Tried and not kept | Result |
|---|---|
| `SCHED_IDLE` or nice 10 for followers' apply threads, RocksDB and migrators | chmod p99 25 ms with either, 23 without |
| Yields in followers, planners, flushes and compactions | 25 to 45 ms with, 29 to 46 without |
| Random flush thresholds, so that replicas do not flush together | 26 ms with, 31 without; one run each |

A job's scan alone no longer shows in live jobs' latency. Around 25 jobs that scanned 6,144 files and
copied nothing (32 cores, 0.1 s each), the p99 was 0.80x to 1.18x of that around `exnode job list`.
A real migration still had 51 of its 131 slowest operations in its first 0.3 s of 12.6, which leaves its
first copies as the cause.

## A stall of 3 s

Three runs of over a minute each had one stall of 2.4 to 3.6 s in every class. I suspected the
scheduling class under test, then the mount's caches. A profile showed `shrink_dcache_tree` below
`fuse_reverse_inval_entry`. `ls -l` fills the lease table, and its eviction revoked the entry of the
data set's top directory; the kernel then dropped the cached subtree of up to 500,000 files under the parent's lock.

`FUSE_LL_EXPIRE_ONLY` could lose a race with a lookup's reply, and waiting for the kernel's timeout
would delay every later acknowledgement by 275 ms (both reasoned). So evictions spare the entries of
directories. The longest operation in a run of 135 s then took 0.4 s. A real rename of such a
directory by another mount still pays that cost.

## One against many shards for each node

Three nodes, each with a replica of every shard; 300,000 files; three alternating rounds.

| Shards | Swaps/s, no users | Swaps/s beside users, limit 55,000 | chmod p99 then, ms | Idle, ms |
|---|---|---|---|---|
| 1 | 49,700; 59,600; 64,800 | 17,800; 26,400; 25,300 | 26; 15; 14 | 12.0; 7.0; 5.7 |
| **4** | 94,100; 81,900; 117,200 | 43,300; 52,200; 48,300 | 31; 32; 31 | 6.3; 5.3; 4.6 |
| 12 | 90,400; 111,300; 78,900 | 44,100; 51,300; 50,400 | 74; 66; 63 | 4.8; 4.8; 6.0 |

One shard is limited by its one apply thread. Twelve gain nothing on 8 cores and double the p99,
probably because each round then wakes 36 apply threads: the share is bounded for each shard, not for
each host. Four stays the default, and `--meta-shards` selects another count.

## What the correctness fixes cost

Three alternating runs on 8-core VMs, each from a copy of one stored data set; no bytes verified.

| Per second | 6163211 | 4817595 |
|---|---|---|
| Swaps, 1 million files | 88,218; 92,175; 115,737 | 92,774; 91,302; 93,830 |
| Files of 16 KiB, mirror to 6+3 | 41,985; 34,909; 44,062 | 48,374; 38,561; 44,063 |
| Creates with a write and fsync, 32 threads | 2,163; 2,278; 2,491 | 2,042; 2,195; 2,183 |

Migration shows no cost, so the format version is still read for each command. Creates lost 4% to 12%.
The mount's FUSE threads use 7% to 20% more CPU time, but their profile is flat and gave no cause.

## The scan's lead

Limiting an order to four swap commands in flight lowered the rate from 72,000-90,000 to
63,000-68,000 (not alternating). I first blamed the host. The likely cause is that the scan's 16
commands then got far more of the admission queue and ran ahead, so that tasks and inodes were
flushed before their swaps: apply time rose from 34 to 44 s. The scan now keeps two commands in flight
once it is 8,192 tasks ahead; 20,000 was no better. Three alternating runs of two migrations, at up to
2% steal:

| Version | First migration, swaps/s | Second |
|---|---|---|
| 6163211 | 73,416; 82,588; 76,655 | 67,287; 68,586; 72,035 |
| Bounded lead | 75,844; 76,810; 76,835 | 67,797; 72,662; 66,974 |

## What still bounds both rates

**100,000 swaps a second are not sustained on 8 cores.** That rate leaves 80 µs of CPU time a file.
Repeated migrations take 85 to 105: apply threads 36, compactions 19, planners 8 and flushes 5. Only a
first migration, with few compactions, reached 107,000 to 116,000. One series of each, none kept:

| Store option | Swaps/s with | Without | Reason |
|---|---|---|---|
| Compression only at the last level | 89,435; 76,852; 85,124 | 87,696; 80,916; 86,023 | No gain |
| No compaction on deletion markers | 102,718; 85,179; 91,791 | The same | Scans of queues and emptied directories need it |
| Compaction at 8 files in level 0 | 58,796 to 69,921 | 62,700 to 67,886 | Reads cost what compactions save |

**Files of 16 KiB** moved at 27,878 to 60,732 a second on one VM with one binary (6163211). A file costs
80 to 130 µs of CPU time, a third of it in apply threads. The profile is flat, with no symbol above 2%.
The cores idle for a third to half of these runs of 2 to 3 s; whether the disk or the job's start and end
cause that was not separated. With the bounded lead and later changes to the data path, five alternating pairs were
all slower than 6163211: 39,727, 34,833, 36,357, 30,857 and 29,709 against 49,977, 41,540, 38,908, 48,387
and 32,580. The last two slower runs had 3% to 6% steal. The cause was not found.
