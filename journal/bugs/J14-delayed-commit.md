# J14: a delayed commit of a contended file replaced its rerun's bytes

**Found by.** Reasoning; an independent, model-run test reproduced it with a proxy that held the mount's requests until after its death.

**Cause.** After one refusal, a writer's commits named no data version for the rest of its life.

**Fix.** Every commit names one. On a contended file it allows changes of other bytes, and an intent prevents starvation. [late-commits.md](../late-commits.md) has the options.

**What remains.** A dead mount's append to a file that others were appending to can land after their later records. It replaces nothing.

**Tests.** The three `test_delayed_commit` and `test_distant_mount` tests in `tests/regressions/mount/test_stopping_mount.py`.

**Cost.** See that entry.
