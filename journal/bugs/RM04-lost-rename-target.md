# RM4: a rename into a recovered shard left neither name

**Found by:** an independent model-run test of the fix of R24.

**How it showed:** A renamed hard link was gone. A file that had replaced another was in `/lost+found`, although the
target name was free.

**Cause:** The repair restored only the name of a file without any. It could also do so before it had removed the
replaced file's entry.

**Fix:** A file on a current shard gets its recorded name back, if a link is missing and the name's shard lost changes.
Entries without an inode are removed first.

**Test:** `test_lost_target_of_rename_is_restored` in `tests/regressions/recovery/test_recovery_transactions.py`.

**Caused by the fix (RR1):** An independent model-run retest showed that the repair brought back a hard link that had
been deleted, since the inode kept that name. The inode now records the removal (`test_removed_link_stays_removed`).

**Still open:** If the inode's shard lost the rename too, no record of the new name exists. A file with several links then
has neither name, and keeps its other links. `test_rename_lost_with_inode_shard_leaves_one_name`, in the same file, shows
this as an expected failure. No fix of this case was attempted.

**Limits:** If the replaced file came back with its name, the renamed file
goes to `/lost+found`.
