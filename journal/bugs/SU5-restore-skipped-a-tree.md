# SU5: a restore skipped a removed tree without a word

**Found by:** an independent, model-run test.

**How it showed:** After `rm -r out; mkdir out` and a removal in the new directory, the restore brought back only that name. `--id` restored another version, and a file could return into a later directory with a wider mode.

**Cause:** The command chose a directory by its latest removal, and the ancestors by path.

**Fix:** The selected entry's own inode decides its contents and ancestors. Each restore lists what stays. A directory that was created again receives a tree only if it admits no further user.

**Test:** `tests/regressions/retention/test_trash_selection.py` and `test_trash_model.py`.
