# R55 and N13: holes are not aligned

**Found by.** An independent model-run test of real programs (`tar`), and one of the client
(`qemu-img`).

**Symptom.** An archive of `tar -S` extracted to wrong bytes with other programs, and `qemu-img convert`
corrupted its copy.

**Cause.** `SEEK_DATA` and `SEEK_HOLE` returned the exact ends of extents.

**Fix.** A 4 KiB block is a hole only if no extent touches it.

**Test.** `tests/regressions/names/test_sparse_archives.py`. `FileTest.SeeksDataAndHolesOfSparseFile`
asserted the exact ends, and now asserts the aligned ones.

**Cost.** Reasoned: a sparse copy reads up to 8 KiB of zeros more for each extent.
