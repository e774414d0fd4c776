# K14: an old handle gets a false end of file after a lost write (open)

**Found by.** Documented as a limit; an independent model-run test reproduced it.

**Symptom.** AIO, `copy_file_range` and `sendfile` returned 0 after a later handle's `SEEK_END` or mapping.

**Cause.** All handles share one inode's size.

**Attempt.** That of [K12](K12-old-mapping-reverts.md), which did not cover `SEEK_END`.

**Given up:** `fuse_file_llseek` returns the inode's size, and `fuse_direct_IO` ends reads at that same size, so one of the
two handles gets a wrong answer unless the later one fails. Failing it was tried for mappings only, as K12 describes.

**Test.** Expected failures in `tests/regressions/mappings/test_kernel_state_after_loss.py`.
