# R33: key rotate succeeded without a new key

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** During a grace period the command exited with 0, and the same key still signed.

**Cause:** A request during a rotation only shortens it.

**Fix:** The command repeats the request until a key signs that was generated after its start.

**Test:** `tests/regressions/recovery/test_key_rotation.py`.

**Attempts and cost:** It can take two grace periods.
