# OP9: `fsck` did not name unreadable files in a snapshot or the trash

**Found by:** an independent, model-run test.

**How it showed:** It printed only an inode number, while `status` stayed `critical`.

**Cause:** Paths came only from live directory entries.

**Fix:** The command prints the name that the inode records, and whether a snapshot, the trash or a mount keeps it. `path` in JSON stays empty, so that no
script removes the live file of that name.

**Test:** `tests/regressions/operations/test_fsck_paths.py`.
