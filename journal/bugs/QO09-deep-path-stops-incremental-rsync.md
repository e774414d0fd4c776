# QO9: one path of over 4,096 bytes stops `incremental-rsync`

**Found by:** an independent, model-run test. Release cba6541 has it too.

**How it showed:** Every run exits with 1, so the cursor never advances and finally expires.

**Cause:** `rsync` passes whole paths to the kernel.

**Not fixed.** Skipping the tree would report an incomplete copy as a success. Copying it needs one `rsync` for each level of 4,096 bytes, which was not tried.

**Test:** `tests/regressions/retention/test_incremental_rsync_of_deep_tree.py`, an expected failure.
