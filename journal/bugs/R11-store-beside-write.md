# R11: a mapped store and a write in one page undid each other

**Found by.** An independent model-run test of the mount.

**Symptom.** On one mount, 9 of 504 synced writes were undone. `copy_file_range` into the page lost the
stores.

**Cause.** A fault refilled the page between the kernel's invalidation and the WRITE, and the old page was
then written back whole. After a copy, the kernel discards whole pages.

**Fix.** A write, copy or hole punch marks the overlapping page copies, so that only their stores are written.
A copy into a file that may have dirty pages gets `EOPNOTSUPP`, and the kernel copies by itself.

**Test.** `tests/regressions/mappings/test_shared_mappings.py`, `test_mapped_stores.py`.

**Cost.** Such a copy passes through the kernel (reasoned). See [K2](K02-whole-page-write-back.md).
