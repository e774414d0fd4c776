# H3: `SEEK_END` returned 2^62 on an evicted handle

**Found by:** 20 minutes of the history check at 5f40695, seed 9202.

**How it showed:** A mount was cut off and evicted while it had a file open, and another mount deleted the file. `lseek` then
returned the size 2^62 instead of `ESTALE`.

**Cause:** Two fixes met. [K18](K18-stale-without-lease.md) gives the kernel that size while a file has no lease.
[K23](K23-moved-directories.md) answers `fstat` of a deleted inode from the kernel's attributes, and did so for open files too.

**Fix:** Those attributes are not used for an open regular file, or while the size is hidden.

**Test:** `tests/regressions/names/test_size_of_deleted_file.py`.

**Cost:** None.
