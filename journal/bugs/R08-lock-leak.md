# R8: a concurrent `close` leaked an `fcntl` lock

**Found by.** An independent model-run test of the mount.

**Symptom.** 200 of 200 files stayed locked after their process had unlocked them and exited.

**Cause.** The release of a FLUSH overtook the lock request and erased the owner's record, so later releases
sent nothing.

**Fix.** The requests and the release of one owner execute one at a time. A wait for a conflict is outside
that order.

**Test.** `tests/regressions/mount/test_lock_release.py`.

**Cost.** A `close` waits for its process's lock request on that file, at worst for the recall of a
delegation (reasoned).
