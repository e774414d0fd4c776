# TV2: a purge deleted the directory above another user's trash entry

**Found by:** a model-run independent test of the trash.

**How it showed:** One user removed their own directory, which held another user's file, and purged it. The file stayed in the trash, but as
`<inode N>/file`, and a restore of its original path found nothing.

**Cause:** An entry's path is rebuilt from the records of its removed directories, and the purge deleted each entry that its caller owned.

**Fix:** The purge spares each directory above an entry that stays, whether for its owner or because of `--since`.

**Second fix:** The purge could not see an entry that another user owns and has removed. A directory now records one user who owns or has removed all its entries, and
the purge of any other user spares it. That is conservative: the empty directory stays until its expiry, even if the other user purges first.

**Rejected by reasoning:** An index of entries by directory. Entries are on their inodes' shards, so each purge of a directory would ask all shards, and each removal would write one more key.

**Test:** `test_purge_keeps_the_directories_of_entries_that_stay` and `test_purge_keeps_the_directory_of_an_unseen_entry` in `tests/integration/test_trash.py`.
