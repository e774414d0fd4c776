# R56: `close` changes ctime

**Found by.** An independent model-run test of real programs.

**Symptom.** `git rebase` found local changes in an untouched tree.

**Cause.** `fstat` reported the time of the write, and the commit stored the leader's.

**Fix.** The mount and, from format version 3, the shard apply the same function, `apply_write_time`. A
ctime more than a minute from the leader's clock is replaced by that clock.

**Test.** `tests/regressions/names/test_timestamps.py`.

**Cost.** Reasoned: ctime, like mtime, can now precede the moment at which other mounts see the bytes.
An incremental backup that starts on another mount between a write and its commit can miss that write in
its next run too.
