# QE2: a killed child's write through its parent's handle applied later

**Found by.** An independent model-run retest of the fix for [YC1](YC01-write-of-dead-job.md).

**Symptom.** A job's output descriptor stayed open in its parent. Its bytes appeared after its exit and another mount's truncation.

**Cause.** Writes were abandoned only when their handle was released, since a batch does not record which process wrote which bytes.

**Wrong guess.** That no rule fits: abandoning would lose the parent's writes, and waiting would make such a job unkillable in an
outage, against `test_lock_ends_with_process_killed_during_outage`. Each objection holds for different writers.

**Fix.** A handle records whether one thread has made all of its writes. A killed process that has that thread
abandons the writes at its exit. If the thread is the opener's, they stay. Otherwise the child waits for them.

**Test.** `test_write_of_killed_child_does_not_follow_later_truncation` in `tests/regressions/mount/test_killed_writer.py`. Its first case
was an expected failure before; it now allows the parent's `fsync` to report the loss.

**Cost.** Reasoned: those waits add to [K32](K32-uninterruptible-exit.md).

**Failed attempt.** A killed opener at first abandoned all writes of the handle. An independent model-run retest (QG2) killed a launcher
that had only opened the file, and its living child lost a write and got `EIO` from then on (`test_killed_opener_with_living_child`).

**What remains.** With several writing threads, a killed opener's writes are abandoned only at the release. That test's other case is an
expected failure. Waiting would make every such job unkillable in an outage; recording each write's process was not tried.
