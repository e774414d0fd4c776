# NM7: one mount grants a directory's lock twice after a remote move

**Found by:** an independent, model-run test of cba6541.

**How it showed:** After another mount had moved a locked directory, a second process on the first mount got the same exclusive lock.

**Cause:** A lookup of the new name that the kernel would not repeat gets a further node ID. That is another kernel inode, and the kernel keeps the locks of directories for each inode.

**Not fixed yet.** The mount could follow the move of an open directory before anyone looks up the new name, which is also the idea for K23.

**Test:** `tests/regressions/names/test_directory_lock_after_move.py`, an expected failure.
