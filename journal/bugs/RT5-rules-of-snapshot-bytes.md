# RT5: rules lowered the protection of a snapshot's only copy

**Found by:** an independent, model-run test.

**How it showed:** After `rm -r`, its bytes no longer matched their `directory` rule, and went from 10+4 to 6+3. An `owner` rule never matched.

**Cause:** The rules read the live path of the version inode's directory, and its substitute owner.

**Fix:** The pass reads the file's owner, group and path from the snapshot. No record changes, so this covers existing snapshots.

**Cost:** About three more reads for each version inode in a pass.

**Test:** `tests/regressions/retention/test_snapshot_rules.py`.
