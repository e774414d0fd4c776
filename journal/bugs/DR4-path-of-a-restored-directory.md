# DR4: the feed gave a restored directory its old path

**Found by:** an independent, model-run test.

**How it showed:** A write to `/new/later` was listed as `/old/later`.

**Cause:** A removal record in the batch replaced the directory's inode as the source of its name.

**Fix:** The record is used only if the inode is deleted.

**Test:** `tests/regressions/retention/test_change_feed_paths.py`.
