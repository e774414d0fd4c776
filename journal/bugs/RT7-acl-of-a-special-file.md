# RT7: `snapshot restore` dropped the ACL of a FIFO

**Found by:** an independent, model-run test.

**How it showed:** The ACL's mask became the group's permission.

**Cause:** Special files got no extended attributes.

**Fix:** All types pass through `copy_attributes`, by an `O_PATH` descriptor.

**Test:** `tests/regressions/retention/test_snapshot_special_files.py`.
