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
| Linux reports a writeback error once. If `sync_file_range` took it and the depot closed the file, the next sync would succeed | Reasoned; a unit test makes `sync_file_range` fail | An I/O error in an append seals the allocation |
| The kernel does not sync after FUSE's `copy_file_range`, and the request has no open flags, so `O_SYNC` was ignored | Reasoned; `test_copy_to_a_synchronous_handle_is_saved_on_return` | The handle keeps the flag |

No mismatch was found for RocksDB or ISA-L. A second reading found none in these:

| Code | What it relies on |
|---|---|
| Zero-copy sends | Spliced pages stay referenced until the peer has read them, so a buffer is held until the peer's count covers it, and is otherwise discarded with `MADV_DONTNEED` |
| Shard write buffer | One batch and an atomic flush keep the applied index with its data; `kPersistedTier` skips memtables once a write has bypassed the WAL; an iterator that exceeds `max_skippable_internal_keys` turns invalid, and a plain lookup follows |
| Queries on worker threads | The snapshot is taken after leadership is confirmed, and a lease is refused if its key changed after that snapshot |
| The mount's segment cache | Segment IDs are not reused, also after `meta recover` |
| Lock delegation, request relay | No outside interface; read for lost wake-ups, unknown outcomes and role checks |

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
handles lease the whole record again. [Kernel state](kernel-state.md) has the later design.

## Known and left

The mount updates the kernel's attributes by walking its own mount point. After `umount -l` or
`mount --move` that path leads elsewhere, so on handles that are still open, mappings and asynchronous
calls keep the size of their last `stat`. A descriptor of the root would fix that, but make every
`umount` fail with `EBUSY`.

## The format fixture

The first fixture could not be read a few commits later: a file's swap was missing, and its old segment
was gone. No record had changed, but a recursive job's scan had moved to the leader, so replaying the
old Raft log presumably gave another state. A fixture from the new build passes. Hence the rule in
`docs/formats.md` that a command's effect is part of the format.
