# T6: older files' inode numbers still collide (open)

**Found by.** An independent model-run retest of the fixes for names, permissions and times.

**Symptom.** After the upgrade, `cpio` restored 197 of 400 older files with wrong contents.

**Cause.** The fix of R54 applies to new inodes.

**Given up:** `cpio` compares the device and the low 32 bits of the inode number, which existing files must keep.
`fuse_fillattr` (`fs/fuse/dir.c`) takes the device from the superblock. In a trial, a minimal FUSE server gave each inode
its own `st_dev`, and `stat` reported one for all.

**Test.** `tests/regressions/names/test_cpio_hard_links.py`, expected to fail.
