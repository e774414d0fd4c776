# K48: limits of a mount give false errors (partly open)

**Found by.** The documents already admitted it.

**Symptom.** Past 4,032 waiting calls of one account, `write`, `fsync` and `close` gave `EAGAIN`. Past
262,144 unreported losses, intact files report one.

**Cause.** Each waiting call held a thread, and each loss takes memory. The limits keep one user from
taking all of either.

**Fix.** Past the limit, `fsync` and `close` wait without a thread, and are repeated. A `write` is
refused only if it would wait.

**Still open.** Such a `write`, and the limit on losses. No fix was tried: a deferred write would keep
up to 1 MiB, and its order is tied to its thread. Forgetting a loss would be worse than a false report.

**Test.** `tests/regressions/data/test_many_waiting_calls.py`. It does not show the limit on losses.

At the default limit, its tests are skipped if `kernel.pid_max` is below 100,000: three at once exhausted 32,768.
They also run with `write_waiter_limit = 256`, on every host.

**Cost.** A deferred call ends up to 0.5 s late. Each `fsync` and `close` takes two more allocations
(reasoned).
