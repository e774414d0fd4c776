# K3: a failed asynchronous write removed other mounts' appends (partly fixed)

**Found by.** An independent model-run test of the client (a documented limit before).

**Symptom.** With failing AIO appends from outside the mount's PID namespace, about 100 of another mount's
300 synced appends remained.

**Cause.** All such callers have thread ID 0, so `TruncationFilter` accepted each of their truncations, also
the kernel's rollback.

**Fix.** It counts their requests for the size of `security.capability` for each file, and refuses a
truncation that none precedes. All 300 remain.

**Still open.** A rollback can take the count of a concurrent `ftruncate`, which then fails, or of a
program's own `getxattr`. The two SETATTR requests are equal, and nothing else identifies these callers.

**Test.** `tests/regressions/mount/test_pid_namespace.py`, with an expected failure for the open case.

**Cost.** None for other callers (reasoned).
