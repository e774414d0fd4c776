# RM4: a rename into a recovered shard left neither name (partly fixed)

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

**Second fix:** If the inode's shard lost the rename too, no record of the new name existed, and a file with several links had
neither name. The inode also records only one name, so a second renamed link was lost even if the inode was intact. A rename
between shards now leaves a `LinkMove` on the shards of the inode and of the source, from which the repair completes it
(`test_rename_lost_with_inode_shard_leaves_one_name`, `test_each_link_renamed_into_lost_shard_keeps_one_name`).

**Rejected by reasoning:** A table of all names on the inode's shard. Once outdated, it cannot tell a lost rename from a
removal, so it would repeat RR1.

**Cost (reasoned):** About 100 bytes for each link that was renamed into another shard, and 10 in each renamed inode. The source
never learns when its record is obsolete, so it keeps a ring of 262,144, about 26 MB. Each repair pass scans both.

**Limits:** If the inode's shard has lost a rename that has left the ring, or that a clock dates before the file's previous
one, only the first fix applies. So it does for renames from before metadata version 3.
No fix of these was attempted. `test_rename_lost_after_clock_change_leaves_one_name` shows the clock's case, as an
expected failure. The other two are reasoned.
