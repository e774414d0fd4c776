# NM7: one mount grants a directory's lock twice after a remote move

**Found by:** an independent, model-run test of cba6541.

**How it showed:** After another mount had moved a locked directory, a second process on the first mount got the same exclusive lock.

**Cause:** A lookup of the new name that the kernel would not repeat gets a further node ID. That is another kernel inode, and the kernel keeps the locks of directories for each inode.

**Attempt ([patch](../patches/K23.patch)):** The mount followed the move of an open directory in its revocation. The second lock was then refused in 20 of 20 trials, against 0 of 20. But beside one process that renamed an unrelated file between
two directories, it was refused in only 3 of 20: the kernel moves a dentry only if a `trylock` of the file system's rename mutex succeeds. Each such rename also took 69 ms in place of 18, on 2 shared cores. It was undone.

**Test:** `tests/regressions/names/test_directory_lock_after_move.py`, an expected failure.
