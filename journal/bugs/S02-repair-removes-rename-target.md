# S2: the namespace repair removed the target of a replacing rename

**Found by:** an independent model-run test of the fix of R24.

**How it showed:** `result.tmp` was renamed over `result` on another shard, and a recovery lost the source's
half. After the repair, `result` did not exist.

**Cause:** The repair undid the rename, as the outdated inode still recorded the old name. That cannot restore
the replaced file.

**Fix:** From format version 3, an entry records that it replaced another inode. The repair never removes such
an entry from a shard that lost nothing.

**Other option:** Removing the old name instead would complete the rename. But `ln -f` leaves the same
records, and there the old name is the file's real one. So both names stay, which is the open part of R24.

**Test:** `test_target_of_replacing_rename_still_exists` in
`tests/regressions/recovery/test_recovery_transactions.py`.

**Cost:** 2 bytes in each such entry.

Link IDs have since replaced that flag. They tell a rename from `ln -f`, so the repair now completes the rename (R24).
