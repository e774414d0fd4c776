# J27: a backup that read a file during its commit never archived the write

**Found by.** Reasoning ([T1](T01-backdated-ctime.md)); an independent, model-run test reproduced it with `tar -g` and slow metadata disks.

**Cause.** The leader looked for other readers only when it proposed the commit. A first reader could then get the old bytes, and the commit kept the earlier time of its write.

**Fix.** A commit without another reader has an intent for the file's record until it is applied, so other sessions' reads wait for it.

**Test.** `tests/regressions/names/test_backup_during_commit.py`.

**Cost.** Two entries in the leader's maps for each such commit. A first reader waits for at most that commit.
