# R32: a lost quota stayed in force

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** `quota list` was empty, but writes gave `EDQUOT`.

**Cause:** Shard 0 corrects only the allowances of subjects in its table.

**Fix:** The repair of R24 adds a record without limits for each subject that has an allowance and no quota.

**Test:** `tests/regressions/recovery/test_recovery_transactions.py`.

**Attempts and cost:** It adds one scan of the usage records to a repair.
