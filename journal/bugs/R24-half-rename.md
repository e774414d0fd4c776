# R24: a recovery left half a rename

**Found by:** an independent model-run test of the operator's tools.

**How it showed:** An old file had no name, or two names and one link, so that `rm` of the stale name
destroyed it.

**Cause:** Each shard applies its part of a transaction alone, and nothing reconciled them after one had lost
its part.

**Fix:** A shard that may have lost changes freezes its links. The leader of shard 0 freezes the others,
aborts transactions, and makes inodes agree with entries. It never deletes an inode.
`docs/internals/namespace.md` has the rules.

**Test:** `tests/regressions/recovery/test_recovery_transactions.py`. It also covers a lost `mkdir`, a lost
link and a cycle.

**Attempts and cost:** Freezing was chosen over an online repair, which cannot verify an inode that keeps
changing, and over a command, before which `rm` could destroy a file. The cost is large and reasoned, not
measured at scale: after a recovery or rollback, `link`, `unlink`, `rmdir` and `rename` wait on every shard
for at least one scan of all inodes and entries, and for three or more if anything is wrong. That would be
hours for a billion files, and the recovered shard stays frozen while any shard is down. Each such call also
reads one more record. A shard below format version 3 is not repaired.

**Wrong guess:** that a return to the newer metadata is always reported as another rollback, and so repaired. An
independent model-run test pointed out that it is not, as depots keep their newer positions. The first version had
removed entries and lowered counts by then, and files were lost. Such changes now wait for the acceptance, and
shards that disagree about the last repair start another (`test_repair_before_acceptance.py`).

The first version also kept both names of half a rename as hard links, so a write to the old name overwrote the
renamed file. The second compared the names with the one that the inode records. That kept both if the file had
several links or replaced another, and removed a real hard link (V1).

Each link now has an ID and a rename count, which a rename carries to the new entry. Of several names with one ID,
the latest stays. An entry without a stored ID uses the hash of its name, so old entries need no rewrite. The cost
(reasoned) is about 13 bytes for a renamed or linked entry, and in each repair pass one more scan of the entries for
every 262,144 files with several links.

**Given up:** A rename from before format version 3 carries no ID. Comparing it with the inode's recorded name, as the
second version did, works only for a file with one link whose name is on the inode's shard (RM3). Otherwise the
released programs have stored the same records as for a half-lost `link` or `unlink`. An expected failure shows this.

Both choices were tried for such files: keeping both names, in the first version, and keeping the recorded one, in the second,
which removed a real link (V1). No repair runs while a metadata node has an older program, as that node would stop at the
repair's log entries. Nothing was attempted for that period; the repair follows the upgrade (H5).
