# WC4: a healthy mount took 20 s to stop

**Found by.** An independent model-run retest of the fix of [UM3](UM03-write-back-at-stop.md), which caused it.

**Symptom.** Beside jobs that kept storing to mappings, `cluster down` had to kill the mount.

**Cause.** The last save blocked `write` but not page writes, so the dirty bytes never reached 0.

**Fix.** It blocks both. Those pages count as lost writes.

**Test.** `test_mount_stops_beside_stores` in `tests/regressions/mount/test_closed_mapping.py`.

**Cost.** None.
