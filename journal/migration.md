# Migration: tasks, jobs and orders

Every timing here comes from one 32-core machine whose load average was 35 to 78 from other work, with
an unthrottled local cluster (3 metadata nodes, 2 migrators, real syncs). Treat differences under 30%
as noise. Options without a figure were only reasoned about.

## What is replicated

The problem: a pass must survive failover, and each store operation costs apply time on every replica.

| Option | Verdict |
|---|---|
| A replicated cursor in each task | A put for each order, and ranges finish out of order, so one number is not enough |
| One task record for a batch of files | Fewest operations, but a superseded or twice-named file cannot be found by key |
| One task for each (queue, file); cursors and claims in memory | **Chosen.** The extents already say what is done, so a new leader only rescans them |

A small file in a job costs each replica one iterator step, five gets (inode and task at the visit;
inode and extent page at the swap; task at completion) and four writes. These are counted from the
code. The task get at the visit is redundant while stamps are right. I kept it, because a wrong task
count would hang a job.

## When a recursive job ends

Stamping a directory before its scan keeps files from slipping behind the cursor. The hard part is to
know that the job is over while users keep the tree changing.

1. *All shards idle at once* is exact, but a steady stream of renames or `mkdir` never lets it happen.
2. *Stop when a wave finds no old inode* ends, but misses a file that moves through new directories
   faster than their stamps are forwarded.
3. **Chosen:** the stamp is the policy epoch, so a new directory inherits it and causes no work; a wave
   waits only for what was pending at its start; only a newly stamped directory restarts the count.

My first version needed three waves with equal counts. That was wrong: a cross-shard transaction is
listed only on its coordinator, so the entry that it adds can start a forward on a shard that has
already answered the wave. Four are needed.

I planted three bugs to check the tests. With no visit on a rename, 9 tests failed. With one wave in
place of four, and with no wait for transactions, 40 random schedules all passed. Each of those now
has a scripted test that fails with the bug. No test yet separates three waves from four.

A job on one 2-byte file took 15 to 24 ms.

## Order of small files

Directory entries are in hash order, and a pack's files are adjacent in inode order. 40,000 files of
16 KiB in one directory, so on one shard; three alternating rounds of two migrations:

| Variant | Files/s | Depot CPU, s/GB |
|---|---|---|
| Copy as the scan finds files; 128 inodes a command | 6,300 to 12,700 | 6.4 to 17.0 |
| **Hold a directory's tasks until its scan ends; 128 inodes a command** | 9,000 to 10,900 | 4.8 to 5.4 |
| The same with 256 inodes a command | 9,200 to 12,800 | 4.8 to 7.8 |

Holding halves the depots' work in most runs, because reads merge. Commands of 256 inodes are perhaps
10% faster, but a profile put a scan command at about 4 ms of apply time, against the 1 ms that
foreground commands should wait at most. So 128 is the limit, and that is still about 2 ms under this
load.

The limit here is one shard's apply thread: it took 58% of the metadata nodes' CPU, nearly all in
RocksDB gets (30%) and writes (22%). With 50,000 files spread over four shards and depots in memory,
one run with 256 inodes a command gave 31,000 to 40,000 files/s. The target of 50,000 is not shown.

[Swap throughput](swap-throughput.md) has since replaced both the scan command and the holding rule.

## Large files

Three 300 MiB files on disk moved at 0.7 to 1.0 GB/s. The migrators used 1.7 to 2.6 CPU-seconds a GB,
most of it in the kernel's socket code; CRC was 10% and coding 7%. The depots used 3.3 to 7.7. The
target of 2 over all processes is missed. Page faults on fresh buffers are roughly a tenth of the
migrator's time, so a buffer pool is the next step there. An idle migrator uses 0.6% of a core.

## A nearly full tier

I assumed that the headroom check in reservations was enough. It reads the cluster map, which lags, so
16 concurrent orders filled depots to the last byte and user writes had to retry for about 6 s. Each
shard now budgets its active and recent orders against its share of the free space. In the same test
(1,080 MiB re-coded within a 1,536 MiB tier) no write or order failed, and the test took 41 s in
place of 25 s.

## Repair that cannot place a fragment

Falling back to a rewrite on every placement failure would re-code healthy segments once their depots
return. The fallback now applies only while the segment is degraded and a new one can be placed.

## A job that seemed to leave a file behind

The failover test once found a mirrored file, just after the scan had moved to the leader. I expected a
fault in the scan. But the test killed the command and waited only for its largest file, so it never
saw the job's state. On that commit, about 160 runs with other file sizes, loads and times of the pause did not fail.
With the migrator paused as soon as it held a claim, 4 of 15 runs had mirrored files when the large
one was done, and the job was still running in all four: a claim is repeated only after 3 s. The
test now waits for the job, with the migrator still paused, and then checks every file.

Reading the code for such faults found one. A tick refreshed a shard's directory count after that
shard had ended a wave, so the first of the four waves could count a directory whose scan was pending.
That left three effective waves, and an exchange across shards could hide a subtree (reasoned; never
observed). A wave now uses the count of the reply that ended it, and a test counts the waves.

The simulation now checks that each file that stays in a job's tree reaches its policy before the job
succeeds. 3,600 seeds pass. A job that does not wait for its tasks fails 269 of 500 seeds. Omitting the
visit on a rename fails none of 500, so only the scripted tests cover that.
