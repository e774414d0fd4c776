# SC7: deleting a snapshot took quadratic time

**Found by:** an independent, model-run test.

**How it showed:** The cost of each file rose from about 20 to 170 µs between 8,000 and 80,000 files.

**Cause:** Each command scanned from the start of the snapshot's records, past all that earlier ones had erased.

**Fix:** The snapshot's record holds the sweep's position.

**Test:** `tests/regressions/scale/test_snapshot_sweep.py`, and `SweepContinuesFromItsPosition`.
