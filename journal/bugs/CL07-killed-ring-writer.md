# CL7: a killed process's `io_uring` writes replaced its successor's

**Found by.** An independent, model-run test of clients and connectors.

**Symptom.** After `waitpid`, a successor on another mount synced 96 ranges. Seconds later, 54 to 74 held the dead process's bytes.

**Cause.** An exit does not wait for a ring's direct writes. Its FLUSH saved only the bytes that the mount had accepted, and not the WRITE requests that still waited for memory.

**Fix.** A FLUSH that saves bytes or releases a lock first waits for its process's earlier WRITE requests to the file, which have the same lock owner: 100 ms on its thread, then in retries without one.
If only the ring has the file, no FLUSH comes. Such a write carries a `pidfd` of its process, and is removed instead of committed once that has exited
([late-commits.md](../late-commits.md)).

**What failed.** Waiting for all processes' writes blocked each child of a process whose writes waited for a tier, when it closed its inherited descriptors. By reasoning, the FLUSH of an `execve` deadlocks with a WRITE whose handler reads `/proc/TID/syscall`, which waits for that `execve`. That FLUSH therefore waits only once.

An independent, model-run test then broke the first rule for a thread that had already exited, which was to watch the file's opener: a live parent kept a dead worker's writes (NW2), and a dead one
cancelled a live process's (NW3). The mount now reads the process before a limit's delay. Otherwise it uses the [write's lock owner](NW3-cancelled-write-of-exited-thread.md).

**What remains.** Writes that wait longer than that during an `execve` of their process, and a ring's own file if the mount cannot see the process.

**Test.** `test_killed_ring_writer.py`, `test_inherited_ring_file.py` and `test_aio_after_opener_exit.py` in `tests/regressions/mount/`.

**Cost.** A `close` beside an own write that waits for over 100 ms can return up to 0.5 s after it. One more ordered set for each direct write, and a read of `/proc` for each write to a ring's own file.
