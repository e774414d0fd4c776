# S3: joined gaps undid another mount's stores before format version 3

**Found by.** An independent model-run retest of the fix for [G6](G06-extents-before-version-3.md).

**Symptom.** Two mounts stored alternate 32-bit elements. Both `msync` calls succeeded, and one mount's
stores were gone.

**Cause.** Unchanged gaps of under 8 bytes were committed without a condition.

**Fix.** That joining is undone. Since the fix for G6, no store is saved before version 3.

**Test.** `tests/regressions/mappings/test_mapping_during_upgrade.py`.

**Cost.** See G6.
