# QO3: `incremental-rsync` gave a private file another file's mode and owner

**Found by:** an independent, model-run test. The program of cba6541 does not have it; `--checksum`, the fix of SU7, added it.

**How it showed:** One of two hard links was replaced by a file with the same bytes and mode 0666. In the copy, both names stayed linked, and the untouched one became 0666 too.

**Cause:** If the bytes are equal, `rsync` changes the attributes of the copy's inode in place. It creates links, but never separates them.

**Fix:** Before it copies, the program deletes each hard-linked file of the copy at or below a created, linked or renamed name, unless all its names are there and still name one file on the mount.

**Two failed versions**, which an independent, model-run retest broke:

- Deleting among all changed paths split a file with over nine links, since the feed lists only nine as context (QR2).
- Keeping those whose attributes were equal left `cp -a` of a tree linked to the original, so a later `chmod` changed both (QR8).

**Rejected:** Deleting only the paths that the feed reports as created misses a renamed directory, and a full copy into an old target. `--ignore-times` rewrites every file of a changed tree.

**Cost:** One walk of the copy's changed trees. A file there whose copy has a name outside them is copied again, as after `cp -al` of the target.

**Test:** `tests/regressions/retention/test_incremental_rsync_links.py`; its cases `new_file` and `no_cursor` fail without the fix.
