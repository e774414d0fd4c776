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

**What remains.** Writes that wait longer than that during an `execve` by another thread of their process, on a kernel that flushes under `exec_update_lock`. Also a ring's own file if the mount cannot see the process:
its exit then sends no request, and RELEASE follows only the last write's reply, so no mount can learn of it in time.

**Attempt for `execve` ([patch](../patches/CL7.patch)).** That FLUSH cancels the writes that have yet to store their bytes, and waits for those that are storing, which inspect no caller. It was not kept, since no
available kernel showed the bug, so nothing could show that the patch works. Its test passed without it on Linux 7.3, 6.1.170 and 6.1.197. On 7.3 the stack showed why: `do_close_on_exec_flush` runs before the program is replaced, so the FLUSH
waits as a `close` does. 6.1.197 waited likewise; 6.1.170 was not traced.

**Test.** `test_killed_ring_writer.py`, `test_inherited_ring_file.py` and `test_aio_after_opener_exit.py` in `tests/regressions/mount/`.

**Cost.** A `close` beside an own write that waits for over 100 ms can return up to 0.5 s after it. One more ordered set for each direct write, and a read of `/proc` for each write to a ring's own file.
