# M3: bytes that a stopping mount discarded were not recorded

**Found by.** An independent model-run test of the mount's fixes.

**Symptom.** After SIGTERM in an outage, `sync f` succeeded on the successor without the line of an `echo`.

**Cause.** K9's fix recorded only failed batches.

**Fix.** The mount records its dirty files when it gives up. That is just after the
unmount, so a successor that starts before this process has exited can still miss them (reasoned).

**Test.** `tests/regressions/mount/test_ignored_close.py`.

**Cost.** None (reasoned).
