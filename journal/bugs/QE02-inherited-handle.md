# QE2: a killed child's write through its parent's handle applies later (open)

**Found by.** An independent model-run retest of the fix for [YC1](YC01-write-of-dead-job.md).

**Symptom.** A job's output descriptor stayed open in its parent. Its bytes appeared after its exit and another mount's truncation.

**Cause.** Writes are abandoned only when their handle is released, since a batch does not record which process wrote which bytes.

**No fix was built.** Abandoning them would lose the parent's writes. The exit could wait if another process opened the handle, but then such
a job could not be killed in an outage, which `test_lock_ends_with_process_killed_during_outage` requires (both reasoned).

**Test.** `tests/regressions/mount/test_killed_writer.py`, an expected failure.
