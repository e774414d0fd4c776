# NW3: a live process's asynchronous write gave `ECANCELED`

**Found by.** An independent, model-run test of the fix of [CL7](CL07-killed-ring-writer.md), which caused it.

**Symptom.** An AIO write was cancelled if its thread exited before the mount read the request, and another process had ever closed the handle.

**Cause.** The mount guessed the thread's process from the handle's earlier writers, and cancelled if there was none or several.

**Fix.** That guess is gone. A WRITE and a FLUSH both name their table of descriptors, as the lock owner. An exit waits for its writes unless that table has closed the file before, and such a FLUSH names a live
thread. So each handle records the process of each lock owner that closes or writes. An unknown owner has closed nothing, and its write is not cancelled.

The exception is a child that has inherited only a ring with the registered file. So a write of an unknown owner is still cancelled if no process has a descriptor of the file.

**Second fix.** A review suspected that a process could get the lock owner of a dead one, which is a hash of the address of its table. On one CPU that happened at once. The FLUSH of an exit now
erases the owner, once its writes have ended. The search of all descriptors also ran under the mutex that each `close` of the handle needs, and now does not. Two attempts to block that search behind an `execve` failed on
Linux 7.3, so that change has no test.

**What remains (reasoned).** Such a child's write can land late, if it dies before the mount has seen any of its writes, and another process has the file open. A write of an exited thread is still cancelled if the mount
cannot inspect its process, if over 1,024 owners have used the handle, or if it is the first of a process that has got the lock owner of one that closed the handle before its exit.

**Why no rule decides those.** Process A registers the file with a ring, closes it, submits a write and exits. Or A closes and exits, and B, with the same address, submits the write from a thread that exits.
Neither an exit without descriptors nor a `fork` sends a request. So a mount that reads late gets the same two requests, with the same owner and the ID of a thread that is gone. The first write must not land, so both fail.

**Rejected by reasoning.** A commit on the condition that no other mount has written since: the mount does not know when the write was submitted.

**Test.** `test_write_completes_after_children_have_exited` and `test_write_completes_with_lock_owner_of_exited_process` in `tests/regressions/mount/test_aio_after_opener_exit.py`. None covers the inherited ring.

**Cost (not measured).** One or two reads of `/proc` in each `close` of a writable handle, and a search of all descriptors for an unknown owner.
