# Reporting lost writes

## Problem

A loss was recorded only for the handles that were open. With a mapping that outlived its descriptor,
every call succeeded, also `fsync` on a new handle, and 0 of 1 MiB was stored. Reads never checked for
losses, so a handle read new bytes and then old ones.

## When a loss counts as reported

| Option | Outcome |
|---|---|
| At any failed flush | The kernel also flushes at exit and at the end of a mapping, where nobody receives the result |
| Only at `fsync` | Rejected by reasoning: a program that was told by `close` and writes again would get a second error for bytes that are saved, and repeat an append |
| At `fsync`, and at `close` unless the caller is exiting | Built first. The integration test failed: each child process that it started closed the inherited descriptor, and took the report |
| As before, and only in the process that opened the handle | Built second. `echo text >> file && sync file` still succeeded: a shell closes the file with `dup2` |
| As before, and not in `dup2`, `close_range` or `execve` | Chosen. `/proc` is read only when there is a loss to report |

The first versions read the exit flag from `/proc/TID/stat`. Older kernels close files in `execve` under
`exec_update_lock`, which that read takes, so it would deadlock (found by reading). `statm` takes no lock.

A caller that cannot be traced may still ignore a result. The handle's own next `fsync`
therefore fails even after its `close` of a duplicate has.

## Which reads fail

Failing all reads of an open handle would let one user's quota end every reader of a large file. Failing
one read is not enough, because the kernel ignores errors of read-ahead. So reads fail for good, but only
in the lost range. No read returns an uncommitted append, so at first its loss failed only handles that had
written, and `tail -f` continued. That was [wrong](#who-has-seen-an-unsaved-write).

A mapped page was also refused if the handle that the kernel picked for it had an earlier loss, which
lost that page too. Pages now bypass the check.

That was believed to be all, but the history check then saw `sendfile` return the old end of file on the
writing handle: the kernel had learned the smaller size and sent no request. Keeping the unsaved size
and failing page faults until the exposed handles have failed fixes that. But the next run then saw
`sendfile` fail on a new handle, and `stat` showed the larger size, while such a handle was idle.

| Option | Outcome |
|---|---|
| A new kernel inode for later handles, by a new generation | Reasoned: the kernel marks the old inode as bad, which ends every reader and running program |
| A second node ID for the file | Reasoned: exact, but sizes, pages and invalidations would have to be tracked for each node |
| **Hide the kernel's size from `stat`, and give it up when a later handle needs pages or `SEEK_END`** | Chosen. After an invalidation during GETATTR, `stat` gave the reply's 100 bytes while the kernel kept 9,000 |

## Who has seen an unsaved write

The history check's bug 11: `fstat` counted an append, and a mapping then read zero padding in its place.
A quota reproduces that in every run. The mount had tracked which handles wrote or read unsaved bytes,
but `fstat` names no handle, and a cached page needs no request.

| Option | Outcome |
|---|---|
| `stat` saves the writes first | Reasoned: `ls -l` would wait for every outage |
| `stat` omits unsaved bytes | Reasoned: a writer would not see its own size |
| Fail a reader only if some `stat` reported the size | Reasoned: a mapping uses the kernel's size without any `stat` |
| **Every open handle counts as having seen them** | Chosen. A follower of a log now gets the error too |

The same review found that `SEEK_END` never failed, that the second of two lost appends was missing from
the pending size, and that a new session's handle ended the pending size of an evicted one.

Another run then saw `fstat` on the writing handle fall below its own write. The mount now reads the
caller's descriptor from `/proc`, and keeps the unsaved size if all handles of that process await an error.
Keeping it if any does was rejected by reasoning: a later handle would map that size and read zeros.

An old mapping can still find a page that a later handle has filled. Only a second kernel inode would
prevent that. It was rejected again by reasoning: two inodes of one file share neither the stores of their
mappings nor the lock that orders appends.

## Zeros below the size, with no fault

One thread wrote 6-byte records while six read the last byte of `fstat`'s size through a mapping on the
same mount. The machine was shared and heavily loaded.

| Version | Zeros | Reads |
|---|--:|--:|
| Before | 2,089 | 1.0 million |
| `stat` omits a write until it has dropped the old page | 0, which looked like a fix | 0.5 million |
| The same, on 3 cores or beside `fsync` | 813 | 3.4 million |
| Also: the write waits for size probes before that drop, and only a probe sets a new size | 0 | 2.4 million |

The second cause is `truncate_pagecache`, which `fuse_change_attributes` calls after it has set a size. It
zeroes the rest of the last page, which can hold the next write by then. The last two changes were not
measured apart.

## Bounding unreported losses

| Option | Outcome |
|---|---|
| Forget the oldest | An `fsync` would succeed after a loss |
| One overflow flag, or a Bloom filter | Reasoned: new files would fail too, and no report could clear an entry |
| Write through while the table is full | Reasoned: a mapped page has no caller to tell, and one user would slow everybody |
| **Join the closest inode IDs into ranges** | Chosen: exact up to 262,144 files, and a report splits its range. Another user's file between two lost ones can get a needless error |

## Three faults found by longer runs

- A loss was stored as one range from its first byte to its last, so saved bytes between two lost writes
  were unreadable on the open handles. The history check found it once it required an overlap. A loss now
  keeps its exact ranges. Only a file's losses before its last 64 merge, and cover their gaps beyond 65,536 ranges.
- Time in which an upload met an overload, which may last 300 s, also counted towards the 20 s of any other
  error. Under ThreadSanitizer, one error after 24 s of overload lost a write. The two are now counted apart.
- A later handle's `SEEK_END` lowers the kernel's size, after which `fstat` on the writer's handle gave the saved
  size without an error. The kernel passes a reply to `stat` without applying it if an invalidation came first,
  so that `fstat` now gets the unsaved size in the same way in which `stat` gets the saved one.
