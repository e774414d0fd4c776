# J10: a successor mount missed the losses of a predecessor that still ran

**Found by.** Reasoning; an independent, model-run test reproduced it with `umount -l`, `umount -f` and a paused exit.

**Symptom.** `sync FILE` succeeded on the new mount, although the old process had lost the file's write.

**Cause.** The successor read the log of lost writes once. Each process also replaced the log by its own snapshot, and a stopping mount wrote it only after its unmount.

**Fix.** Each process holds a read lock on the covered directory. While it sees another's, it only appends, and rereads the log before each answer. A stopping mount records its files before it unmounts.

**Rejected by reasoning.** `flock`: any user could hold the exclusive lock, and a paused predecessor would block the start. Nobody can hold a write lock on a directory.

**What remains.** A predecessor that stays paused has recorded nothing, like one that was killed.

**Tests.** `test_successor_reports_write_that_predecessor_lost` in `tests/regressions/mount/test_stopping_mount.py`; `LossLogTest.OverlappingProcessesKeepEachOthersLosses`.

**Cost.** Three system calls for each `fsync` and `close` while both processes run.
