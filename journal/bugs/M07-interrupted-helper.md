# M7: an interrupted `mount` let the next one stack

**Found by.** An independent model-run test of the mount's fixes.

**Symptom.** Ctrl-C and a second `mount` gave two mounts.

**Cause.** N20's lock ended with the helper, while its daemon went on waiting.

**Fix.** The daemon inherits the lock, and closes it once it has mounted.

**Test.** `tests/regressions/mount/test_mount_helper.py`.

**Cost.** None (reasoned).
