# J29: an `flock` or OFD lock that ended by `close` saved no other file

**Found by.** An independent, model-run retest ([WE2](WE02-other-files-at-release.md)), and later reproduced in 5 of 5 rounds.

**Symptom.** The next holder saw a mapped index with a new length, and an empty log.

**Cause.** RELEASE names no caller, so the mount did not look for that process's other files.

**Fix.** It uses the process that opened the locked handle.

**Test.** `tests/regressions/mount/test_lock_release_by_close.py`.

**Cost.** Such a lock on a mapped file ends after those commits, as after an unlock.
