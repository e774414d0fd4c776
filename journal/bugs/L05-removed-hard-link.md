# L5: rules matched a file by a hard link that no longer existed

**Found by:** a model-run review of the rule engine.

**How it showed:** A file in an excluded directory was linked into a work directory, and that link was removed. A later
rule then moved the file, whose only name was excluded. In the other direction, a file never reached its rule's policy.
The manual admitted this for "a file with several hard links", but it lasted after the file had one again.

**Cause:** An inode recorded one name, the last that it had received.

**Fix:** From metadata version 3 on, an inode keeps up to eight of its earlier names, and `rename` and `unlink` maintain
them. When the last name is gone, rules use the newest of those. A full list keeps its oldest names, because the first
name usually outlives temporary links.

An independent model-run retest (QA2) showed that the first fix dropped the new name of a rename that reached the inode's
shard after a later `link`: 2 or 3 files of 100. Such a name now joins the list (`test_link_during_rename_keeps_both_names`).

**Test:** `test_removed_hard_link_does_not_decide` in `tests/regressions/jobs/test_rule_directories.py`, with 1 and
20 temporary links. Both failed before.

**Second fix:** If the last name and all recorded ones are removed and an unrecorded one remains, the removed name used to
decide. The rule pass now collects the results that any name could have, and acts only if they agree; a possible exclusion
also holds against watermarks. `test_unrecorded_hard_link_is_not_moved_against_an_exclusion` failed before.

**Third fix:** Such a file did not reach the policy of its real name. An unbounded list would put 65,000 names into every reply
about the inode. From version 4, the names that do not fit go to a table on the inode's shard, and each removal from a full list takes
one back. The list is thus never short while the table has names, and the rule pass reads no more than before. A file with up to nine
names never touches the table. `test_unrecorded_hard_link_decides` and `test_last_of_many_renamed_hard_links_decides` failed before.

**Fourth fix:** Names that earlier versions did not record stayed unknown, and a name that was removed before version 3 was not marked,
so it still decided. Nothing in a record says that it is such a one, but each such file has an entry that its inode lacks. After the rise
to version 4, each shard compares its entries with their inodes once and corrects them, and rules that match names wait for that.
Checking the recorded name before each move would have been less code, but it cannot find the name that should decide.

A rename can move an entry behind the cursor. The rename records its name, but a later one dropped it again if a removed name filled
the list up to the link count. From version 4, a file from before version 3 keeps such a name; the removed one is then its oldest, and
never decides. `test_names_that_an_earlier_format_version_did_not_record_decide` was the expected failure, and
`tests/unit/meta_work/link_name_scan_test.cpp` races the scan against links, renames, removals, lost calls and new leaders. Until
every metadata node is upgraded, rules behave as in the older release.

**Cost:** Reasoned: up to 2 KiB in the record of a file with many links, and nothing for a file with one.
