# ZM2: `close` changes ctime after a failover

**Found by.** An independent model-run test of the client.

**Symptom.** For a minute after a change of leader, `git rebase` aborted with "Your local changes would be
overwritten" if the cluster had a second mount, even an idle one.

**Cause.** A new leader knows no earlier readers, so the fix of [T1](T01-backdated-ctime.md) assumed one for every
file. That included the files created under that leader, as all that git checks out are.

**Fix.** It assumes one only for older files.

`close` still changed the times that `fstat` had reported if another mount had looked at the file, even by `ls -l`. That mount may
be making a backup, which must find a later time. So `stat` now saves the file's dirty bytes first, as on NFS.

**Test.** `tests/regressions/names/test_timestamps.py`, in which `git rebase` runs while another mount lists the work tree.

**Cost.** A `stat` of a file with unsaved bytes on its mount takes a commit, and waits for the depots as `fsync` does.
