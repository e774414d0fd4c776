# K32: an exit with unsaved bytes waits for an outage (partly open)

**Found by.** It was already a documented limit.

**Symptom.** A process that has begun to exit with unsaved bytes cannot be killed until they are saved or
lost.

**Cause.** The kernel discards signals to an exiting process. The manual wrongly said the same of `close`: a
fatal signal ends that, and the exit that follows; the save and the lock release go on in the background
(R9). Since [YC1](YC01-write-of-dead-job.md), a killed process waits too if its writes cannot be made conditional.

**Given up:** `prepare_signal` drops the signal once `SIGNAL_GROUP_EXIT` is set. In a trial on Linux 7.3, a minimal
FUSE server that held such a FLUSH got no INTERRUPT after SIGKILL, and `/proc` showed no pending signal. An exit
that did not wait would end the visibility of a finished program's output on
other mounts. The names of a cross-shard transaction also stay locked while a participant is down. That
breaks no promise: operations on a shard without a majority wait, and a timeout could apply half a rename.

**Test.** `tests/regressions/mount/test_open_limits.py`, an expected failure; `test_lock_release.py` for the
killed process.
