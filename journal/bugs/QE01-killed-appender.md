# QE1: a killed appender lost its line, and its successor got `EIO`

**Found by.** An independent model-run retest of the fix for [YC1](YC01-write-of-dead-job.md).

**Symptom.** With a depot paused for 1 s, a terminated process's append to a shared log was dropped. Every write of its restart then failed.

**Cause.** Another mount's append counted as a conflict, and the loss failed each handle that was open by then.

**Fix.** A killed process waits for its appends. An `open` waits until the file's abandoned writes are saved or lost.

**Test.** `tests/regressions/mount/test_killed_writer.py`.

**Cost.** Those waits; see [K32](K32-uninterruptible-exit.md).
Since [UM2](UM02-growth-after-exit.md), a killed process waits for all its writes.
