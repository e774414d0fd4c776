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
did not hang on this kernel. A child process now aborts the connection when the mount dies.

## Warm reads without a request

The GETATTR before a read has validated the pages, so it can grant a timeout within the lease. On an
idle machine warm 4 KiB reads then ran 634,000 times a second, against 718,000 on ext4. It was the
default for a short time, which was wrong: the kernel starts the timeout when it gets the reply, so a
mount that is paused between its lease check and that reply serves stale pages after it resumes. Sixty
pauses did not hit that window, but nothing closes it. It became `allow_unchecked_reads`, off by
default, and went with the page cache.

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
