# J18: a rollback brought back a rotated capability key

**Found by:** an independent, model-run test.

**How it showed:** After shard 0 returned to an older state, the key that had been replaced signed capabilities again until
an operator noticed.

**Cause:** The nodes kept policies and revocations outside their `data_dir`, but nothing about the key.

**Fix:** They also keep the signing key's ID. From format version 5, a shard 0 that has lost it starts a rotation without a
grace period.

**Rejected:** Saving the key itself, which would put the secret into a second file.

**Limit:** The old key is valid for the few seconds that the rotation takes. Lost rules must still be set again.

**Test:** `tests/regressions/recovery/test_rotation_after_rollback.py`.
