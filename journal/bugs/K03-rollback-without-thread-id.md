# K3: a failed asynchronous write removed other mounts' appends

**Found by.** An independent model-run test of the client (a documented limit before).

**Symptom.** With failing AIO appends from outside the mount's PID namespace, about 100 of another mount's
300 synced appends remained.

**Cause.** All such callers have thread ID 0, so `TruncationFilter` accepted each of their truncations, also
the kernel's rollback.

**Fix.** The mount tells such a caller's privilege check that `security.capability` exists. Before a real truncation,
the kernel then sends REMOVEXATTR under the inode's lock, where no rollback can intervene. Any other truncation
through a handle is refused. A program still gets `ENODATA`, since `cap_inode_getsecurity` always reads the value.

A killed caller or a `removexattr` call can leave a removal without its truncation. But a rollback asks for the
kernel's size, which the removal has just updated. So a truncation to the size at that moment changes only the times,
as if it had run then. One to a later size that has changed again gives `EAGAIN`.

Threads of `io_uring` count as untraceable, since `/proc` shows another thread's call for them.

**Failed attempts.** Counting the privilege checks of each file: a rollback could take the count of a concurrent
`ftruncate`, or of `getxattr`. Refusing each truncation to a recent size of the kernel, without the lock: 550 of 2,400
that raced an append gave `EAGAIN`, so that rule was limited to `O_DIRECT` handles.

**Wrong guess.** That a rollback needs `O_DIRECT`, as in Linux 6.12. On 7.3, appends were lost without it.

**Also found.** Squashed root's `ftruncate` of a writable file with capabilities failed, since the kernel's removal
was refused. Write access now permits that removal, as it does a write that has the same effect.

**Test.** `tests/regressions/mount/test_pid_namespace.py`.

**Cost.** For such a caller and a file that is open for writing: two more requests for a truncation, and one more
commit for `fallocate` and `copy_file_range`. Other callers pay one read of `/proc` (reasoned).

An independent model-run test of the client also reached this through a refused `fchown` and a traceable `io_uring` caller (YM6). The same fix covers it.
