# QO4: root's `trash purge --user` deleted other users' files

**Found by:** an independent, model-run test. Release cba6541 has it too.

**How it showed:** A user removed another's file from a shared directory. Root purged the first user's trash, and the file was gone for good.

**Cause:** A user's listing includes what that user has removed, and root's purge checked no owner.

**Fix:** With `--user`, root's purge deletes what that user's own would, and reports the other entries.

**Test:** `tests/regressions/retention/test_purge_of_one_user.py`.
