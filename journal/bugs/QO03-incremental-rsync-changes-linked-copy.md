# QO3: `incremental-rsync` gave a private file another file's mode and owner

**Found by:** an independent, model-run test. The program of cba6541 does not have it; `--checksum`, the fix of SU7, added it.

**How it showed:** One of two hard links was replaced by a file with the same bytes and mode 0666. In the copy, both names stayed linked, and the untouched one became 0666 too.

**Cause:** If the bytes are equal, `rsync` changes the attributes of the copy's inode in place. It creates links, but never separates them.

**Fix:** Before it copies, the program deletes each hard-linked file of the changed trees in the copy, unless all its names are in those trees and still name one file on the mount.

**QR2, caused by that fix:** The feed lists nine names of a file at most, so any change of one name split a copy with more. An independent, model-run retest found it. A copy with names
outside the trees now also stays if its source has several links and the same attributes. So a name that moves between two such files with equal bytes and attributes can stay with the wrong one.

**Rejected:** Deleting only the paths that the feed reports as created misses a renamed directory, and a full copy into an old target. `--ignore-times` rewrites every file of a changed tree.

**Cost:** One walk of the copy's changed trees. A file there with one link, whose copy has a name outside them, is copied again, as after `cp -al` of the target.

**Test:** `tests/regressions/retention/test_incremental_rsync_links.py`; its cases `new_file` and `no_cursor` fail without the fix.
