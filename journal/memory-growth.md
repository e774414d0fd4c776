# Memory growth

In an hour of faults, a metadata node grew from 58 to 76 MiB, a mount from 400 to 456 and an `ssd`
depot from 29 to 39. Earlier runs (fault-testing.md) had not attributed that.

## Method

A preloaded thread recorded jemalloc's statistics every 5 s and a heap profile every minute. We ran
the fault test on a shared 32-core machine, at load averages up to 200, and `bench.memory_churn` on
4 cores of its own. We also listed the containers that are class members, and checked where the
long-lived ones erase. No object was leaked outright, but five things retained memory.

| Cause | Evidence | Change | Result |
|---|---|---|---|
| jemalloc purges only arenas in use | A metadata node's dirty pages by 5 minutes: 6, 9, 10, 20, 21, 22 MiB. A mount had 53 to 81 | The main thread runs the decay of all arenas once a second | 5 to 6 MiB for an hour; the mount 34 to 47 |
| RocksDB 7.8 keeps the blocks of deleted tables until its cache is full | 0.6 MiB a minute with almost no stored data, towards 512 MiB | The capacity follows the live tables | Level at 11 to 12 MiB from minute 20 |
| The kernel keeps the inodes of files that another mount deleted | `KernelInodes` reached 15 MiB in 10 minutes, at 200 files a second | `FUSE_NOTIFY_PRUNE` for idle inodes | 1.3 to 1.6 MiB for 40 minutes |
| A depot's idle disk threads are woken in turn, so none timed out | 27 threads instead of 17 in the period with 39 MiB; a unit test kept 16 of 16 | One timeout for the pool, as in `TaskPool` | Medians of 14 to 15 threads |
| Abseil's hash tables never shrink | By reading | The mount's tables of inodes and handles rehash below 1/16 full | Not measured alone |

## What follows the load

- **The mount's 400 MiB** is its read cache: 120 to 330 MiB of received buffers, for the last 30 s of
  reads. The rest of its heap is about 30 MiB. We kept the cache, whose gain is in kernel-caching.md.
- **Write buffers** make a sawtooth of up to 40 MiB with a period of 3 to 5 minutes, which medians of 10
  minutes do not smooth. A flush by age would lower it, but adds syncs beside the Raft log; not tried.
- **Migrators and depots** keep a flat heap. Their huge-page pool follows the transfers, and was empty
  at some time in each 10 minutes.

An hour of faults after the changes, on the shared machine. Its load fell, so the clients sped up:

| Each 10 minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Thousands of reads | 80 | 97 | 105 | 127 | 142 | 123 |
| Mount: read cache and unsaved writes, MiB | 199 | 223 | 232 | 278 | 293 | 302 |
| Mount: the rest | 101 | 111 | 117 | 119 | 135 | 141 |
| Migration commands | 129 | 137 | 182 | 244 | 302 | 284 |
| Migrator: resident | 41 | 49 | 52 | 55 | 66 | 63 |
| Migrator: heap | 11 | 12 | 12 | 12 | 12 | 12 |
| `ssd` depot: resident | 21 | 22 | 24 | 23 | 26 | 28 |
| `ssd` depot: heap | 9 | 9 | 9 | 9 | 9 | 9 |
| Metadata node: resident | 63 | 71 | 78 | 81 | 85 | 84 |
| Metadata node: block cache | 0 | 1 | 3 | 5 | 7 | 10 |

The test retains some of its files, so the block cache had not levelled. The node's other
growth was 5 MiB of thread caches and 6 MiB of partly used allocator pages, which had.

A later run of 30 minutes failed the check of memory, because two restarted mounts grew by 170 MiB from their second quarter to their last. Other test
suites had slowed its clients at first. These are the medians of each quarter, in MiB:

| Mount | Read cache and unsaved writes | The rest |
|---|---|---|
| Restarted | 133, 185, 267, 316 | 104, 145, 168, 188 |
| Restarted | 182, 255, 330, 292 | 124, 167, 187, 176 |
| Never restarted | 358, 247, 289, 372 | 166, 178, 195, 206 |

So most of that growth was the read cache, which follows the rate of reads. The check compares the sum, and so can fail when the machine's load falls. In three further runs of
about 30 minutes it passed. The rest still rose by 40 MiB in each, mostly in the first half; that was not profiled.

## Returning free pages

One mount wrote 1 GiB and another read it. Resident MB after 80 idle seconds:

| Allocator | Writer | Reader |
|---|---|---|
| Default | 66 | 279 |
| `background_thread:true` | 20 | 14 |

An earlier trial had dismissed background threads because it compared busy mounts, where the read cache
hid the effect. We still did not use them. As we recall jemalloc's source, they sleep on the wall clock
and the other threads then stop purging, so a clock set back would stop all purging; we did not test
that. The main thread was idle in `sigwait` anyway. With its decay, 30 s after writing 192 MiB a mount
kept 4 MB on 2 cores and 8 MB on 32, against 158 and 48.

## Pruning inodes

Invalidating the entry upon its revocation would work on every kernel, but it takes the directory's
lock, and misses the files that are deleted after their lease has ended. The prune notification needs
Linux 6.18, takes no such lock, and does what memory pressure may do at any time.

It also evicts a directory with its last child. A counter showed that this removed `SelfClient`'s index,
whose next lookup needs the root's lock. An absent entry below the index now pins it; the counter then
stayed at 0.

Our first test expected all 6,000 files to be evicted, and failed on a slow machine. A stripe is left
alone once it has fewer than 64 inodes, so up to about 4,000 may remain.

## A benchmark whose data was not constant

With a kill every 3 s, the metadata node still grew from 91 to 113 MB between minutes 10 and 40, as its
block cache's limit rose. Shard 0 held 9,129 unlinked inodes and 25 sessions. A dead mount's session
delays deletion until one leader has seen 20 s of its silence, and a node was killed every 11 s. With a
kill every 10 s, the node levels at 98 MB. The benchmark now uses that interval; the delay of deletion
under continual failovers remains.

## Cost

Nine alternating pairs on 4 cores and tmpfs, unthrottled; median and range. The new binary also had
the other commits of that half hour. The differences are within the noise, which could hide 5%.

| | Before | After |
|---|---|---|
| Write, MiB/s | 517 (476-585) | 526 (480-618) |
| Read, MiB/s | 1,439 (1,169-1,520) | 1,376 (1,217-1,588) |
| Files replaced a second | 268 (233-303) | 258 (243-287) |
