# T6: older files' inode numbers still collide (open)

**Found by.** An independent model-run retest of the fixes for names, permissions and times.

**Symptom.** After the upgrade, `cpio` restored 197 of 400 older files with wrong contents.

**Cause.** The fix of R54 applies to new inodes.

**Tried.** Nothing: existing files must keep their inode numbers.

**Test.** `tests/regressions/names/test_cpio_hard_links.py`, expected to fail.
