# K14: an old handle gets a false end of file after a lost write (open)

**Found by.** Documented as a limit; an independent model-run test reproduced it.

**Symptom.** AIO, `copy_file_range` and `sendfile` returned 0 after a later handle's `SEEK_END` or mapping.

**Cause.** All handles share one inode's size.

**Attempt.** That of [K12](K12-old-mapping-reverts.md), which did not cover `SEEK_END`.

**Given up:** `fuse_file_llseek` returns the inode's size, and `fuse_direct_IO` ends reads at that same size, so one of the
two handles gets a wrong answer unless the later one fails. Failing it was tried for mappings only, as K12 describes.

**Second attempt.** After the loss, a prototype's lookups returned a new generation, so that the kernel made a second inode
and marked the first one bad. The later handle's `SEEK_END` was right, and AIO, `copy_file_range`, `sendfile` and `fstat` failed
on the older handles. But so did their reads of saved bytes, and `fsync` and `close` gave `EIO` instead of `EDQUOT`. Any
later open would so end all older readers, and it was undone.

**Third attempt.** A prototype gave the kernel the unsaved size back once the `SEEK_END` had returned. An older handle's AIO read
failed as it should after 500 ms, but one that followed at once still ended early. And the later handle's next append left its offset
at 8,296 in a file of 104 bytes, since the kernel takes that offset from the same size. It was undone.

**Fourth attempt ([patch](../patches/K12.patch)).** The first open after a loss got `ESTALE`, and the repeated lookup a second node ID. Drops went to both nodes. All three expected failures of K12 and K14 passed.
But two kernel inodes have separate pages, and a store sends no request. Two shared mappings on one host, an older and a later one, each stored one byte to a page that had lost nothing. After 1 s, the
later one had lost its own byte, and neither had both; without the patch, both had. The older handle's path also became "(deleted)". Keeping the bytes would not suffice: no mount can make such mappings see each
other's stores at once, as SQLite's index needs. It was undone.

**Test.** Expected failures in `tests/regressions/mappings/test_kernel_state_after_loss.py`.
