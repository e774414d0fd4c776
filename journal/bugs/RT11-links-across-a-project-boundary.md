# RT11: a file with links inside and outside a project

**Found by:** an independent, model-run test.

**How it showed:** Its outside name could not be restored (`EXDEV`). Without its inside name, it still charges the project.

**Cause:** A restore was checked like a new link, and no removal changes an inode's project.

**Fix:** A file that has other names returns to its former directory in any project. **The charge is still open:** the remaining names' projects are known only to their directories' shards, so it needs a transaction after the removal.

**Test:** `tests/regressions/retention/test_hard_links.py`; the test of the charge is expected to fail.
