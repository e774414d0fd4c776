# N29: a cloned metadata disk formed a second majority

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** Across a partition, `mkdir` of one name succeeded on both sides.

**Cause:** The clone has the voter's incarnation, and peers accepted its address.

**Fix:** The fix of R29: peers answer only the map's address.

**Test:** `tests/regressions/recovery/test_metadata_partitions.py`.

**Attempts and cost:** A clone that also has the original's address and key is indistinguishable from it.
