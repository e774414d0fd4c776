# Kernel caching and FUSE requests

**Problem.** A FUSE request costs 40 to 90 µs here and a kernel cache hit about 1 µs, so speed needs
the kernel's caches. P2 and I7 need them to be revocable, and kernel invalidation can block on locks
that requests hold.

All figures come from one 32-core virtual machine that other builds and tests kept at a load average
of 43 to 72, with an unthrottled cluster on tmpfs. They are noisy; compare only within a table.

## Entries and attributes

| Option | Outcome |
|---|---|
| Timeout 0 everywhere | Reasoned only: two requests per path component |
| Timeout of the whole lease, 1.5 s | Reasoned only: a blocked invalidation stalls another mount that long |
| 250 ms, revocation done at invalidation or timeout | Chosen: a hot name costs 4 requests a second |

Two stalls showed up in tests:

- A test of 100 rounds of changes seen from a second mount took 21.2 s. An entry's invalidation
  evicted the inode, the attribute invalidation then gave `ENOENT`, and the revocation waited out the
  timeout in case the kernel had not yet instantiated it. Invalidating attributes first, and
  retrying once after 25 ms, gave 8.3 s and, in a later run, 3.8 s.
- 50 pairs of opposing renames on two mounts took 18.6 s: each mount held the directory lock that the
  other's invalidation needed. With no entry timeouts for 3 s in a directory that another mount
  changed, it took under 2.4 s. The first collision still costs up to 275 ms.

Moving a directory back after another mount moved it always gave `ESTALE`: the kernel cannot move a
directory's dentry while a rename holds its mutex. A fresh node ID would fix every case, but splits
one directory into two kernel inodes and breaks `getcwd` (reasoned). Pruning the old dentry fixes all
but a dentry in use. [Moved directories](moved-directories.md) has the later design.

## Pages

This section and the next describe the first design, which [direct handles](#page-cache-against-direct_io) replaced.

The design gave contended files no lease, which leaves a mapping with nothing to revoke. Readers of
pages now demand one.

`sendfile` stopped at the old size after another mount appended. Wrong guess: an empty
`notify_store` at the new end raises the size. The kernel accepts it and changes nothing. A
placeholder byte could be seen by a reader, and a `stat` by the mount of itself could leave it
unkillable, so the mount reads and stores the true last byte. That adds one depot read to an append
while another mount has the file open for reading.

| One caller, two runs | Page cache (`O_RDWR`) | `direct_io` (`O_WRONLY`) |
|---|---|---|
| 4 KiB writes a second | 12,655; 11,064 | 21,152; 19,917 |
| 1 MiB writes a second, before `close` | 820; 766 | 1,124; 1,068 |

A cached write also costs a GETATTR and a GETXATTR. Write-only handles therefore use `direct_io`.
Readable ones cannot, because libfuse 3.14 has no way to allow shared `mmap` on them. Reads ran at
1.2 to 1.3 GB/s from depots and 2.5 to 2.6 GB/s from the page cache; a cached 4 KiB read, which is one
GETATTR, ran 23,000 times a second.

A mount killed while it dropped pages never exited: the invalidating thread waited on a page that an
unanswered read had locked, and kept `/dev/fuse` open. A blocked entry invalidation, the first guess,
did not hang on this kernel. A child process now aborts the connection when the mount dies. If
both are killed, the hang remains: two threads wait in `folio_wait_bit_common` until `umount -f`. An
`open` without `keep_cache` would drop pages without holding `/dev/fuse`, but cannot drop a range (reasoned).

## Warm reads without a request

The GETATTR before a read has validated the pages, so it can grant a timeout within the lease. On an
idle machine warm 4 KiB reads then ran 634,000 times a second, against 718,000 on ext4. It was the
default for a short time, which was wrong: the kernel starts the timeout when it gets the reply, so a
mount that is paused between its lease check and that reply serves stale pages after it resumes. Sixty
pauses did not hit that window, but nothing closes it. It became `allow_unchecked_reads`, off by
default, and went with the page cache.

## Page cache against `direct_io`

With the page cache, the kernel's size and pages decided what `read` returned, and the kernel ignores
replies that overlap other calls. The history check found wrong bytes at the end of a growing file
three times. So every handle became `direct_io`, with a cache of immutable segment bytes in the mount.

Both designs on 6+3, on an otherwise idle 8-core EPYC virtual machine with one disk that ran the whole
cluster; five alternating runs, median and range. The page cache is the parent of commit `edad830`.
`direct_io` is `8f37a83`, so it also has the later changes to read-ahead and the one below.

| | Page cache | `direct_io`, cache in the mount |
|---|---|---|
| Cold, 1 stream, MB/s | 1,010 (836-1,086) | **1,454** (976-1,586) |
| Cold, 8 streams, MB/s | **2,631** (2,567-2,832) | 2,278 (1,855-2,359) |
| The mount's CPU-s for those 2 GiB | **1.84** | 2.56 |
| Warm, 1 MiB, MB/s | **2,516** (2,386-2,663) | 2,171 (2,059-3,209) |
| Warm, random 4 KiB, a second | **27,427** (25,197-29,635) | 24,685 (22,908-30,465) |
| Warm, sequential 4 KiB, a second | **30,289** (25,907-31,023) | 27,141 (25,424-32,371) |
| Fragmented file, cold, MB/s | 1,195 (618-1,327) | 1,243 (864-1,321) |

`direct_io` loses 10 to 14% in four rows, and its cache is memory that the kernel cannot reclaim. It
stays, because no `read` can return what the mount has not checked. The page cache had no large lead:
it too sent one request for each read, a GETATTR. Only `allow_unchecked_reads` avoided that, at the
price of P2.

### Page faults of a cold stream

The cache keeps a stream's first GiB, so each buffer is new memory. Faults inside `recv` were 24% of
the machine's busy time. One cold stream on the same machine, in MB/s:

| | 6+3 | Mirror |
|---|---|---|
| Before, five runs | 912 (877-1,170) | 1,244 (1,149-1,481) |
| **`MADV_POPULATE_WRITE` for each large reply** | 1,343 (1,052-1,435) | 1,363 (1,168-1,749) |
| That, with a cache of 64 MiB; warm reads then fall from 2,100 to 1,300-1,500 | 1,158 (1,099-1,196) | 1,207 (1,127-1,430) |
| Huge pages instead (`thp:always`), two or three runs against 1,167-1,359 without | 518-552 | 588-1,052 |

Huge pages were the first guess. This machine probably returns free ones to its host, which makes
their first touch slow. Eight mirror streams read at only 1,040-1,243 MB/s with the default cache and
at 2,193-2,567 with the small one. The profile showed the depots filling new page-cache memory, so
that may be the same effect; it was not resolved.

### Small warm reads

They miss the target of 610,000 a second by a factor of 25, and the mount's own code is a few percent
of their profile. The rest is the wake-up of the caller on another core. Three runs each:

| | Reads a second |
|---|---|
| Default | 17,632-19,167 |
| A `SCHED_IDLE` loop on every core, so that none halts | 15,963-17,457 |
| The caller and the mount pinned to one core | 46,389-56,693 |

So no placement of threads reaches the target; only reads without a request do.

## Sizes after a failover

With 12 busy loops on 8 cores, `copy_file_range` ended at the old size after 3 of about 370 failovers,
for 4 to 7 ms. Reading the code gave two causes, which were fixed together, so either may have been the
one. Then none of 1,344 failovers showed it.

- A new leader did not wait for a holder whose lease it had granted but not yet renewed.
- A late reply from an older record could end the probes for a newer one.

The wait for a SETATTR's caller used an entry invalidation on the file, since older kernels lock the
"parent" before they refuse it with `ENOTDIR`. libfuse logged each refusal, and Linux's later
`fuse_reverse_inval_entry` refuses first, so there the wait did nothing. No invalidation was lost. Setting
a default ACL takes the same lock; with the metadata nodes paused, it blocked behind an `ftruncate`.

## Two faults that only load showed

The coherence tests ran 28 times beside 8 busy loops on 8 cores.

**Zeros in a mapping, once.** Eight processes that called `fstat` and read the mapping of a growing file
raised that to 0.5% of the appends. Wrong guess: `fstat` reports a newer record than the one that
validated the pages. Validating that one too changed nothing (215 against 213 in 40,000 appends). The
thread that applies a new size calls `truncate_pagecache` afterwards and may sleep on the page's lock.
A second walk meanwhile read the size back and completed the revocation, so the first zeroed the next
append. Waiting for overlapping walks gave 0 in 10,000 appends, against 47 in 12,000.

**`ESTALE` from `open`, twice.** While the reply to its own `unlink` waited for another mount, a mount
had already allowed the file's deletion, but still had its name cached. A lookup now asks the shard again.

## Polling before sleeping

Alternating runs, with the load average at each start:

| | No polling (60, 58) | 100 µs (72, 46) |
|---|---|---|
| Creates a second, 16 processes | 3,422; 5,597 | 4,266; 8,351 |
| Renames a second, 16 processes | 3,879; 7,117 | 3,742; 8,351 |
| 4 KiB files written a second, 1 process | 263; 267 | 316; 357 |
| 4 KiB append and `fsync`, median ms | 1.83; 1.81 | 1.49; 1.37 |
| Creates a second in one directory | 548; 580 | 720; 842 |
| Cold `ls -l` of 10,000 entries, s | 1.00; 1.08 | 0.71; 0.70 |

The 16-process rows follow the machine's load more than the option. Polling gains 20 to 35% for one
caller, so it is on with 8 cores or more.

## What remains

- `ls -l` misses 0.3 s, and takes 0.69 s even when warm, while `ls -f` takes 0.03 s. It asks for each
  file's ACL, one request each, and no reply can fill the kernel's ACL cache in advance. Answering
  `EOPNOTSUPP` would stop `ls` from asking, but would hide real ACLs.
- A create is a lookup call and a commit under the kernel's directory lock, which bounds one
  directory on one mount. A lease on all of a directory's absent names would remove the lookup.
- Each lock change is a commit: 9 per SQLite transaction, 38% of its time in system calls.
