# Appends of several requests

**Problem.** The first request of a long append stored the whole record from the caller's memory. That stored more than a short call returned
([WI1](bugs/WI01-short-joined-append.md)), and missed asynchronous calls and records over 4 MiB ([K15](bugs/K15-torn-append.md)).

| Option | Result |
|---|---|
| Keep the write batch open until the last request, for at most 1 s | A prototype passed both tests. By reasoning, a stalled call or a page fill at the end of the file still closes the batch and tears the record |
| End that hold when the inode's lock becomes free | Not built. The probe reports after it has released the lock, when the next call may have sent its first part |
| **Keep the parts outside write-back** (`AppendBuffer`) | Chosen. No read, flush or timer can commit them, and write-back needs no change. The thread's count of writes in `/proc` shows a call that has ended early |
| A lease on the end of the file in the shard | Not built. It needs no size limit, but a dead mount would leave a partial record and block all appenders until its eviction |

**Wrong guess.** The plan was to delete the reading of the caller's memory, with `EFAULT` as the only way for an `O_SYNC` append to return unsaved bytes. But `fuse_direct_io` returns the
acknowledged parts after *any* failure of a later one, so a quota, an outage or the mount's death would confirm bytes that were never saved. A blocking append that
must be saved before it returns therefore still stores the record at its first request. An asynchronous call fails as a whole, and so always uses the buffer.

**Killed callers.** Storing the kept parts of a killed process would leave a partial record, which the old design never did, so they are discarded. By reasoning, a process that gets a short
count and is killed within the next 100 ms, before any other request on the file, loses those unsaved bytes too.

**Limit.** 16 MiB, the size of one write batch. The records share a budget of `dirty_limit`; before, only their size was bounded.

**Cost.** 30 appends of 3 MiB, in three alternating runs under the conditions of [caller-inspection.md](caller-inspection.md): 10.6, 10.8 and 10.3 ms each at 1fbb2f0; 10.7, 10.8 and 10.1 ms now.
