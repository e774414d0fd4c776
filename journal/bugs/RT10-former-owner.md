# RT10: a file's former owner restored it

**Found by:** an independent, model-run test.

**How it showed:** After a `chown`, the former owner restored a removed hard link and read the new owner's bytes. The new owner could neither list nor purge the entry.

**Cause:** The entry stored the owner at the removal.

**Fix:** Listing, restore and purge use the inode's owner, and `chown` moves the entries through an index by inode. A remover who is not the owner must still be able to search the entry's directory.

**Cost:** One more key for each entry. An entry from format version 4 is not in the index, so after a `chown` only its remover and root list it.

**Test:** `tests/regressions/retention/test_hard_links.py`, and `GivesAnEntryToTheNewOwnerOfItsFile`.
