# K32: an exit with unsaved bytes waits for an outage (open)

**Found by.** It was already a documented limit.

**Symptom.** A process that exits or closes a file with unsaved bytes cannot be killed until they are saved or
lost.

**Cause.** The kernel discards signals to an exiting process. For a time, a signal that came before the exit did end its
wait, and the save went on in the background. That corrupted files in several successive versions ([YC1](YC01-write-of-dead-job.md),
[QE2](QE02-inherited-handle.md), [UM2](UM02-growth-after-exit.md)), so `close` and a killed process wait too.

**Given up:** `prepare_signal` drops the signal once `SIGNAL_GROUP_EXIT` is set. In a trial on Linux 7.3, a minimal
FUSE server that held such a FLUSH got no INTERRUPT after SIGKILL, and `/proc` showed no pending signal. An exit
that did not wait would end the visibility of a finished program's output on
other mounts. The names of a cross-shard transaction also stay locked while a participant is down. That
breaks no promise: operations on a shard without a majority wait, and a timeout could apply half a rename.

**Test.** `tests/regressions/mount/test_open_limits.py`, an expected failure; `test_lock_release.py` for the
killed process.
