# NO5: a second `key rotate` lengthened the grace period of the first

**Found by:** an independent, model-run test.

**How it showed:** The old key stayed valid for the longer period, and the first command waited.

**Cause:** Each request replaced the period, and the command waited until no rotation ran.

**Fix:** From format version 5 a request only shortens it. The command returns once its old key is retired.

**Test:** `tests/regressions/operations/test_overlapping_key_rotations.py`.
