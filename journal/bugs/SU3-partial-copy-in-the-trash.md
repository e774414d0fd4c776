# SU3: a failed `snapshot restore` left its partial copy as the newest version in the trash

**Found by:** an independent, model-run test.

**How it showed:** `trash restore` then returned a prefix of the file, with exit code 0.

**Cause:** The copy was written and unlinked under its final name.

**Fix:** Each file, and the top of a tree, is written as `.exnode-partial-*` and then renamed. The mount gives such a name no trash period. That opens no new way around the trash, since a rename out of the tree does the same. A purge after the unlink was rejected, because a killed command would leave the entry.

**Cost:** One rename for each restored file.

**Test:** `tests/regressions/retention/test_trash_restore.py`.
