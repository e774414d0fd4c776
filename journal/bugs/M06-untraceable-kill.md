# M6: a caller outside the PID namespace ignored SIGKILL in an outage (partly fixed)

**Found by.** An independent model-run test of the mount's fixes.

**Symptom.** `stat` still ran 25 s after SIGKILL.

**Cause.** R7's fix removed the 10 s deadline, and the mount cannot read such a caller's signals.

**Fix.** Its requests that change nothing end with `EINTR` 10 s after any signal.

**Still open.** Its other calls wait for the outage, because cancelling them would bring R7 back for a
handled signal.

**Given up:** `request_wait_answer` sends one INTERRUPT for any signal, and nothing more for a fatal one. In a trial
on Linux 7.3, a minimal FUSE server got equal messages for SIGKILL and a handled SIGUSR1. Only `/proc` differed,
and this caller has no entry there.

**Test.** `tests/regressions/mount/test_pid_namespace.py`, with an expected failure for the open case.

**Cost.** None for other callers (reasoned).
