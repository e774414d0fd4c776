# QO1: the namespace repair charged a file to the project of a removed name

**Found by:** an independent, model-run test. Release cba6541 passes it.

**How it showed:** After a restore, a file whose link in `lab` had been removed before that became a project was charged to it, which gave `EDQUOT` and `EXDEV`.

**Cause:** The repair used the inode's newest name, although that was marked as removed.

**Fix:** It uses the newest remaining name. If none is recorded, a file without a listed project gets none.

**Test:** `tests/regressions/operations/test_project_of_removed_link.py`.
