# R15: `cp` of a mapped file copied zeros

**Found by.** Independent model-run tests of the mount and of real programs.

**Symptom.** `cp` exited with 0, and its copy lacked the stores of a live mapping.

**Cause.** `SEEK_DATA` and `st_blocks` did not know the kernel's dirty pages.

**Fix.** A file that has had pages reports no holes while it has an `O_RDWR` handle.

**Test.** `tests/regressions/mappings/test_holes_under_dirty_pages.py`.

**Cost.** Such a copy is not sparse (reasoned).
