# QO8: `incremental-rsync` deleted the copy if the mount went away during a run

**Found by:** an independent, model-run test. Release cba6541 has it too.

**How it showed:** The mount was stopped after `exnode changes` had returned. A full run emptied the target, and an incremental one deleted the changed files. Both exited with 0 and advanced the cursor.

**Cause:** The program checked the mount once, and then used its path. It also took every error of `lstat` for a removal.

**Fix:** It opens the mount once, and gives `rsync` that descriptor's path in `/proc`. Only `ENOENT`, `ENOTDIR` and `ELOOP` mean that a path is absent.

**Rejected:** `chdir`, since `rsync` turns its working directory into a path again.

**Cost:** A plain `umount` is refused during the whole run, and the messages of `rsync` name `/proc/PID/fd/N`.

**Test:** `tests/regressions/retention/test_incremental_rsync_beside_unmount.py`.
