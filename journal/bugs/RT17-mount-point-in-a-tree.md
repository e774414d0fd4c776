# RT17: a restore put files into the root directory

**Found by:** an independent, model-run test.

**How it showed:** With a tmpfs on `home/scratch`, `home/scratch/file` returned as `/file`.

**Cause:** The command took `st_ino` of another file system for an inode of the mount.

**Fix:** A mount point below the path is reported, and its entries stay in the trash.

**Test:** `tests/regressions/retention/test_trash_paths.py`.
