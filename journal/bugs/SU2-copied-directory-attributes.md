# SU2: `trash restore --to` dropped a directory's owner, group and ACL

**Found by:** an independent, model-run test.

**How it showed:** The copy of a live directory had the ACL's mask as its group permission, so excluded users read the files.

**Cause:** `std::filesystem::create_directory` copies only the mode.

**Fix:** The directory starts with mode 0700, and gets its attributes from `copy_attributes`, which `snapshot restore` uses too. If the group cannot be kept, the group and others get only their common rights.

**Test:** `tests/regressions/retention/test_trash_restore.py` and `test_trash_selection.py`.
