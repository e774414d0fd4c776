# M5: an untraceable caller's closes failed until an `fsync`

**Found by.** An independent model-run test of the mount's fixes.

**Symptom.** From outside the mount's PID namespace, each `close` of a saved append repeated an old
`EDQUOT`.

**Cause.** K9's first fix took every FLUSH and SYNCFS of unknown origin for one whose result is ignored.

**Fix.** They count as reports again, for later calls of their kind only. `fsync` does not depend on that
guess.

**Test.** `tests/regressions/mount/test_pid_namespace.py`.

**Cost.** Such a caller's `dup2` can take the report from a later `close`, and its `sync` from a later
`syncfs`.
