# QH5: removing a hard link of a symlink aborted the mount

**Found by:** a test that was written for QH3.

**How it showed:** `ln -s target a; ln -P a b; rm a` ended the mount with "terminate called after an exception: stoull".

**Cause:** After such a removal, the mount waits for the kernel's inode lock with a `setxattr` through its index directory.
The fix of YM1 had replaced `lsetxattr` by that, for links in `/proc`. So it followed the symlink,
and looked its target up as an inode number.

**Fix:** It uses `lsetxattr` there. Its other calls through the index follow no symlink, or concern only regular files.

**Test:** `tests/regressions/names/test_linked_symlinks.py`.

**Cost:** None.
