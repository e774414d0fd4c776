# QE2: a killed child's write through its parent's handle applied later

**Found by.** An independent model-run retest of the fix for [YC1](YC01-write-of-dead-job.md).

**Symptom.** A job's output descriptor stayed open in its parent. Its bytes appeared after its exit and another mount's truncation.

**Cause.** Writes were abandoned only when their handle was released, since a batch does not record which process wrote which bytes.

**Fix.** A killed process waits for its file's unsaved bytes; see [UM2](UM02-growth-after-exit.md).

**Tests.** `test_write_of_killed_child_does_not_follow_later_truncation` and `test_killed_opener_with_living_child` in
`tests/regressions/mount/test_killed_writer.py`. Both require `fsync` to succeed.

**Cost.** Those waits; see [K32](K32-uninterruptible-exit.md).

**Failed attempts.** A killed opener at first abandoned all writes of the handle. An independent model-run retest (QG2) killed a launcher
that had only opened the file, and its living child lost a write. The next version compared threads, and so missed an opener with several
writing threads, and also stores and copies. A third compared processes; it passed those cases, but not UM2.
