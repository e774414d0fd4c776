# K9: a loss was forgotten for untraceable callers and at a restart

**Found by.** An independent model-run test of the client (a documented limit before).

**Symptom.** `echo new >> f` was lost at a quota, and `sync f` succeeded if it came from outside the mount's
PID namespace, or after a restart.

**Cause.** A FLUSH of unknown origin counted as an explicit `close`, and the table of losses was only in
memory.

**Fix.** No `close` ends a loss for `fsync` (R5). `LossLog` records the table in the directory that the
mount covers, before the failing call returns. The shard was rejected as its location by reasoning: it is
unreachable for many losses. A mount that is killed still loses its unsaved bytes without telling its
successor, as a machine's crash does; all their handles fail.

**Test.** `tests/regressions/mount/test_pid_namespace.py`; `LossLogTest`.

**Cost.** One local write for each loss and report (reasoned). The unmounted directory has a hidden file
while a loss is unreported.
