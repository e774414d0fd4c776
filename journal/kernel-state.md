# Wrong answers from the kernel's own state

**Problem.** The kernel keeps a size, pages, ACLs and dentries for each inode, and some calls use them
without asking the mount, or despite its answer. Trials with two mounts showed lost bytes and stale
answers. The source read for this entry is Debian's Linux 6.12.124; the tests ran on Linux 7.3.
Of the 29 cases in `tests/integration/test_kernel_state.py`, 28 failed before these changes. The one
that passed is `stat` during `copy_file_range`.

## The truncation after a failed asynchronous write

`fuse_direct_IO` truncates the file to the kernel's size after a failed extending write. With such writes
failing in a loop on one mount, 2 of 100 synced appends from another survived in one run.

| Option | Outcome |
|---|---|
| Keep the kernel's size current under a lease | Not enough: `O_RDWR` handles had that lease, and lost the appends that committed between the kernel's read of its size and the truncation |
| Ignore a truncation to the kernel's size | Reasoned: also ignores a real `ftruncate` that a third mount has ordered after the append |
| Read the caller's system call from `/proc` | Reasoned: needs the right to trace, and an `io_uring` worker shows none |
| **Require the GETXATTR of `security.capability` that `do_truncate` sends first** | All 100 appends survive |

[The assumption review](assumption-review.md) had concluded that the request cannot be told from an
`ftruncate`. That holds only for the request alone. The rollback gets an error rather than a false
success, so a wrong guess could not be silent. Appenders lease the whole record again, which covers the
callers that have no thread ID. That gives up the threefold rate on a shared log that the review had
measured; it was not measured again.

Wrong guess: only a truncation asks for that attribute. With a `getxattr` of it before each failing write,
64 of 100 appends survived. A thread in `io_submit` is now refused in any case. Truncations through
`io_uring`, `O_TRUNC`, user and PID namespaces were tried, and none is refused.

## `stat` during the mount's own resize

`stat` gave a size from before another mount's `fsync` in 57 of 3,198 rounds, and `fstat` in 115 of 500.
Wrong guess: the mount's cache kept an old record. The same results had the new mtime and block count,
so the kernel had replaced only the size with its own. The 6.12 source has no such code, and the change
that added it was not found. The kernel ignores replies during a resize, so the revocation had given up
after 16 probes.

Holding the revocation until the resize ends would deadlock, since the resize's reply waits for it
(reasoned). So GETATTR waits instead, until a probe reads a valid size back. That costs one probe for
each `stat` that finds a new size. A long `copy_file_range` would starve `stat`, so it confirms the size
when it starts.

## Unlock and mapped writes

`fuse_setlk` writes no pages back. The mount now drops them before it saves the file, which writes the
dirty ones. Opening and closing the file through the mount itself would keep the clean ones and write in
larger requests, but costs five requests for each unlock and fails after `umount -l` (reasoned). An unlock
therefore makes a mapping of a file that is open for writing fault its pages in again.

A lock that released nothing used to report an earlier lost write, because the mount remembered owners
but not their ranges. It now keeps the ranges.

Records that shared a page still lost updates under their own locks, since the kernel writes whole pages.

| Option | Outcome |
|---|---|
| Round locks to pages | Reasoned: adds conflicts and deadlocks that POSIX does not have |
| Compare every page with a copy | Reasoned: doubles a mapping's memory, and splits random data into an extent for each 256 bytes |
| **A digest of each part between lock boundaries** | Six threads on two mounts keep all 360 increments of 7-byte records |

## Reused lock owners

Two mounts that opened, `flock`ed, incremented and closed kept 93 of 120 increments. Wrong guess: `close` of
a read-only handle wrote no pages back. The kernel derives the owner from the address of the description
and reuses it at once, so the next lock was granted to the "same" owner, and the RELEASE then removed it.
With the handle as the owner, all 120 survive.

## The background queue

One process's AIO writes under an unplaceable policy filled the kernel's 512 slots, and a `sendfile` of a
mirrored file waited 20 s. With 4,608 slots the mount's own admission refuses the writer first, and that
call takes under 2 s. On a healthy cluster and a busy machine, 3,000 AIO writes of 128 KiB took 1.8 and
2.3 s before and 1.3 and 1.8 s after; 20,480 scattered mapped pages 1.6 and 1.8 s, then 1.7 and 2.5 s. The
mount's peak memory was about 600 MB both times.

## ACLs

The kernel forgets an ACL before a GETATTR or after a revalidation, but not when a new name or a listing
renews the inode's timeout. Once the lease had ended, no revocation came either.

| Option | Outcome |
|---|---|
| Invalidate each ACL on a timer | Reasoned: after a pause, a lookup can run before the timer |
| Invalidate before every reply from a newer record | Reasoned: the kernel then ignores that reply, and checks its old mode |
| **No timeout while an ACL may be outdated; invalidate once the mode is certain** | Chosen |

The mount's records, entries, listings and extended attributes check their lease at each use, and the
kernel's entries and attributes have timeouts within it, so only ACLs outlived a lease.

## Failed removals

A cross-shard `rmdir` or `rename` revokes the entry when it locks it, before it can fail, and the mount
removed the dentry. Expiring every entry instead is simpler, but a revalidation in progress would then
renew a changed one (reasoned). The mount asks the shard, and removes only what has changed.

## Flags of one write

A WRITE request has neither `RWF_APPEND` nor `RWF_NOAPPEND`. The offset alone cannot decide: a `pwrite`
at the end looks like an append. Reading `/proc/TID/syscall` for every write would slow all of them, so
the mount reads it only where the offset allows a flag to matter, and for a sequential writer once after
each save and every 100 ms. On a busy machine, the median of a file's first write rose from 209-249 µs to
300-338 µs; later writes and appends did not change measurably. Keeping the `/proc` file open and yielding
instead of sleeping gained nothing.

A `writev` of over 256 pages could be joined the same way, but only by checking every append and reading
the caller's memory, and its first part would have to wait for a rest that may never come. Not built.

## A dead mount

After the abort the kernel takes no notification, so the watchdog now keeps `/dev/fuse` open and drops
pages first. It stores one byte at offset 2^62, so that no read ends at the kernel's size. Marking the
inodes bad would need a request for each to reply to (reasoned).

## Clocks

`Clock` is now `CLOCK_BOOTTIME`. That made the simulation spin: with a custom clock,
`std::future::wait_until` repeats until that clock reaches the deadline, and simulated time stood still.
A real suspend and a kernel with 64 KiB pages were not tried; unit tests use a time namespace and a
replaced `getpagesize`.
