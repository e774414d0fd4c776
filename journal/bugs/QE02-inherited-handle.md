# QE2: a killed child's write through its parent's handle applied later

**Found by.** An independent model-run retest of the fix for [YC1](YC01-write-of-dead-job.md).

**Symptom.** A job's output descriptor stayed open in its parent. Its bytes appeared after its exit and another mount's truncation.

**Cause.** Writes were abandoned only when their handle was released, since a batch does not record which process wrote which bytes.

**Wrong guess.** That no rule fits: abandoning would lose the parent's writes, and waiting would make such a job unkillable in an
outage, against `test_lock_ends_with_process_killed_during_outage`. Each objection holds for different writers.

**Fix.** A handle records whether one process has made all of its writes, also by `copy_file_range`. If that process is killed, it abandons
them at its exit, and other processes leave them alone. A killed process waits if several have written, or if the file may have stores in
a mapping, whose process is unknown.

**Tests.** `test_write_of_killed_child_does_not_follow_later_truncation` and `test_killed_opener_with_living_child` in
`tests/regressions/mount/test_killed_writer.py`. Each case has one expected result of `fsync`.

**Cost.** Reasoned: those waits add to [K32](K32-uninterruptible-exit.md). A write by another thread than a process's first takes a lookup in `/proc`.

**Failed attempts.** A killed opener at first abandoned all writes of the handle. An independent model-run retest (QG2) killed a launcher
that had only opened the file, and its living child lost a write. The next version compared threads, and so missed an opener with several
writing threads, and also stores and copies.
