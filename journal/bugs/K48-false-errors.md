# K48: limits of a mount give false errors (open)

**Found by.** The documents already admitted it.

**Symptom.** Past 4,032 waiting calls of one account, `fsync` gives `EAGAIN`. Past 262,144 unreported
losses, intact files report one.

**Cause.** Each waiting call holds a thread, and each loss takes memory. The limits keep one user from
taking all of either.

**Fix.** None was tried.

**Test.** `tests/regressions/data/test_known_issues.py`. It shows the first limit only.
