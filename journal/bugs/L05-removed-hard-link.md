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

**Limit:** If the last name and all recorded ones are removed and an unrecorded one remains, the removed name still
decides, as the released manual says. An unbounded list would put 65,000 names into every reply about the inode. Not
moving such a file would hide it from watermarks for good. Neither was built.

**Cost:** Reasoned: up to 2 KiB in the record of a file with many links, and nothing for a file with one.
