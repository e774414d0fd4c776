# R56: `close` changes ctime

**Found by.** An independent model-run test of real programs.

**Symptom.** `git rebase` found local changes in an untouched tree.

**Cause.** `fstat` reported the time of the write, and the commit stored the leader's.

**Fix.** The mount and, from format version 3, the shard apply the same function, `apply_write_time`. A
ctime more than a minute from the leader's clock is replaced by that clock.

**Test.** `tests/regressions/names/test_timestamps.py`.

**Cost.** The first version hid writes from incremental backups on other mounts. Since the fix of that
(T1), `close` still changes the ctime of a file that another mount may have read.
