# RC1: a saved write returned an earlier writer's error

**Found by.** An independent model-run test of the fix for [K8](K08-syncfs.md).

**Symptom.** On a `fuse.exnode` mount, the first write after a raised quota was saved but gave `EDQUOT`, so a
retry appended it twice.

**Cause.** That fix treated each write as `O_DSYNC`, which also reports earlier losses, as `fsync` does.

**Fix.** Without the flag, a write reports only the losses since its handle was opened.

**Test.** `tests/regressions/mount/test_syncfs.py`.

**Cost.** None (reasoned).
