# K3: a failed asynchronous write removed other mounts' appends (partly fixed)

**Found by.** An independent model-run test of the client (a documented limit before).

**Symptom.** With failing AIO appends from outside the mount's PID namespace, about 100 of another mount's
300 synced appends remained.

**Cause.** All such callers have thread ID 0, so `TruncationFilter` accepted each of their truncations, also
the kernel's rollback.

**Fix.** It counts their requests for the size of `security.capability` for each file, and refuses a
truncation that none precedes. All 300 remain.

A rollback could still take the count of a concurrent `ftruncate`, or of a program's own `getxattr`. But it
needs `O_DIRECT` (`fuse_direct_write_iter`), and asks for the kernel's own size (`fuse_do_truncate`). So on
such a handle, a truncation to a recent size of the kernel never changes the size: it succeeds if the file
has that size, and gives `EAGAIN` otherwise. The `getxattr` first updates the kernel's size.

**Still open.** A handle that got `O_DIRECT` from `fcntl`, while all its writes since have failed with
`EFAULT`. No request then shows the flag.

**Given up:** the rule would have to cover every handle, and its trial shows why it cannot: of 2,400
truncations that raced another mount's append, 550 gave `EAGAIN`, which would break log rotation from
containers. Ignoring such a truncation instead could keep bytes that it must remove.

**Test.** `tests/regressions/mount/test_pid_namespace.py`, with an expected failure for the open case.

**Cost.** Those `EAGAIN` errors, on `O_DIRECT` handles of untraceable callers; none of 800 truncations that
followed an append failed. None for other callers (reasoned).
