# Reading the code against its dependencies

The code was read against Linux's `fs/fuse/file.c`, and against the documented behavior of libfuse 3.14,
RocksDB 7.8, ISA-L 2.30, OpenSSL 3.0 and the system calls that it uses. Tests ran on a 32-core virtual
machine with the cluster on tmpfs.

| Mismatch | Evidence | Change |
|---|---|---|
| The kernel queues all requests of an asynchronous write at once, and several threads appended them in any order | Three 16 MiB AIO appends stored their MiBs out of order in the first run | `AppendSequencer` |
| After a failed asynchronous write past the end, the kernel truncates the file to the size that it holds. That size was updated only for readers | One failed write emptied a file that another mount had saved | The size of every open file is updated |
| The kernel turns `RWF_APPEND` into an offset from the same size | It overwrote another mount's saved bytes | The same |
| OpenSSL never changes a TLS 1.3 key, but RFC 8446 allows 2^24.5 records, about 390 GB, under one | Reasoned | A key update every 2^23 records |
| A failed `fdatasync` leaves unwritten pages clean, so a restarted node would recover a Raft frame that the device lacks | Reasoned; no test injects it below the page cache | Recovery drops the newest file's pages first |
| Some containers' seccomp filters refuse `vmsplice` | Reasoned | The bytes are copied then |

No mismatch was found for RocksDB or ISA-L.

## Options for the order of appends

- Turning `FUSE_CAP_ASYNC_DIO` off would order them, but make every `io_submit` block. Not tried.
- A request's offset could be compared with the tracked size, to see whether a predecessor is missing.
  That size is uncertain while other mounts append, which is when it matters. Not tried.
- Chosen: each receiver counts itself while it reads `/dev/fuse`. An append waits until it has seen the
  counters at 0, so that every earlier request is registered, and then for those with lower offsets.

## Options for the truncation

The kernel's request looks exactly like an `ftruncate`, so the mount cannot refuse it. The first fix
updated the size just before the reply to a failed write. It missed a write that fails inside the kernel,
with `EFAULT`, and `RWF_APPEND`. Updating it on each revocation covers all three. For a file that is
open only for writing, own writes do not count as a difference, so only shared files cost a probe.

Mounts that only append lease the permissions alone, which triples their rate on a shared log, so they
get no revocation. For them the first fix stays, and an `EFAULT` can still truncate. Other write-only
handles lease the whole record again.

## Known and left

If a depot's `sync_file_range` fails and the file is closed before its next sync, that sync misses the
error. Checksums then find the damage at the next read or scrub.
