# N20: `mount -a` stacked a second mount

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** While the first helper waited for the metadata nodes, a second one started another daemon.

**Cause.** It checked the mount table only before that wait.

**Fix.** The helper holds a lock for its mount point from the check until it exits.

**Test.** `tests/regressions/mount/test_mount_helper.py`.

**Cost.** An empty file in `/run` for each mount point.
