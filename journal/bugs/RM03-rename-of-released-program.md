# RM3: link IDs left both names of a rename from before version 3

**Found by:** an independent model-run test of the fix of R24.

**How it showed:** A rename under commit 17f7a9b was half lost. After the recovery, both names were hard links.

**Cause:** The link IDs had replaced the comparison with the inode's recorded name, but such entries have none.

**Fix:** That comparison applies again if no name of the file has a stored ID.

**Test:** `test_lost_rename_of_released_program_leaves_one_name` in
`tests/regressions/recovery/test_recovery_transactions.py`.

**Cost:** V1 and S2 remain possible for changes from before version 3. The file keeps its recorded name in both.
