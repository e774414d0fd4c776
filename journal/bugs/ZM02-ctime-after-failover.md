# ZM2: `close` changes ctime after a failover (partly fixed)

**Found by.** An independent model-run test of the client.

**Symptom.** For a minute after a change of leader, `git rebase` aborted with "Your local changes would be
overwritten" if the cluster had a second mount, even an idle one.

**Cause.** A new leader knows no earlier readers, so the fix of [T1](T01-backdated-ctime.md) assumed one for every
file. That included the files created under that leader, as all that git checks out are.

**Fix.** It assumes one only for older files.

**What remains.** `close` changes the times that `fstat` has reported if another mount has looked at the file, even by
`ls -l`. That mount may be making a backup, which must find a later time.

**Tried.** Saving dirty bytes in each GETATTR, as NFS does, made the remainder's test pass. It was not adopted: `stat` would
wait for depots and cost a commit after each write, and it ran through ten tests only.

**Test.** `tests/regressions/names/test_timestamps.py`, with an expected failure for the remainder.

**Cost.** None.
