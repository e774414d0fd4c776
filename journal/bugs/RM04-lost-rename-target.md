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

**Third fix, without clocks:** The repair used a ring's record only if it had started after the inode's last one, so a clock that
was behind hid it. Rename counts could not replace the times, for two reasons. A link whose shard has lost renames repeats its
counts. And the inode's shard erased a link's record at its removal, so a missing record could mean a lost rename or a removed link.
From metadata version 4, each repair starts a generation of 2^40 counts, and the inode's shard keeps removals. That also stops
a rename that reaches the shard after its link's removal from leaving a record that a later repair would restore
(`RemovalSupersedesRenamesInAnyOrderOfArrival`; found by a model-run review).

**Rejected by reasoning:** Keeping every removal would grow without bound for a file that `ln -f` links again and again. Stamping
the generation on each shard separately could give one rename two generations after a cancelled repair, so the transaction carries it.

**Fourth fix:** Past 256 recorded removals, times still decided. The inode now also stores the last transaction of each coordinator that has moved one of its links, in 8 bytes
for each such shard. A ring's record with a later ID cannot have been applied, whatever the clocks said. Either that or a later time suffices, since each is a maximum of the applied moves.
`test_rename_lost_after_clock_change_leaves_one_name` shows both cases.

**Limits:** If the inode's shard has lost a rename that has left the ring, only the first fix applies, as it does for renames from
before metadata version 3. Only an unbounded ring could close that, since a recovery can return to any age. Times still decide for
renames from before version 4, whose records have nothing else.
