# QR1: a running depot with a failed disk confirmed the backup's fragments

**Found by:** an independent, model-run retest of [the restore's check](../restore-check.md), which had caused it.

**How it showed:** All three disks of a file gave `EIO` or were erased, and their depots kept running. `meta restore` exited with 0, even against a true loss mark, and the file gave `EIO`.

**Cause:** A depot lists its allocations from memory, and takes a file for damaged only if it alone is absent or short. `fsck` knows that, and skips the depots that the cluster map shows as failed. A restore has no
current map.

**Fix:** For a restore, the depot first reads its disk as the health probe does, and lists nothing if that fails.

**Remains:** A running depot of release cba6541 does not, so the runbook says to stop one whose disk has failed.

**Test:** `tests/regressions/operations/test_restore_beside_failed_disks.py`.
