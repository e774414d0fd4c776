# CP1: the return of `copy_file_range` discarded a mapping's stores

**Found by.** One run of `test_mapped_store_survives_copy_into_same_page` at a load average of 400, which lost 5,199 increments. It was
first blamed on a prototype of the [merge](../store-merge.md). The cause below reproduces such a loss on 1fbb2f0; that it caused that
run's loss is inferred.

**Cause.** The mount served a copy if the target had no pages yet. The kernel discards the target's pages only when the caller next
runs. Another process could fill a page and store to it before then.

**Fix.** A copy into a file with an `O_RDWR` handle is left to the kernel's reads and writes. An `O_RDWR` open after a served copy waits
for the inode's lock.

**Rejected by reasoning.** Making the fill wait: it holds the page lock that the discard needs.

**Test.** `tests/regressions/mappings/test_discard_after_copy.py`, which starves the caller.

**Cost.** Such copies cross the kernel twice more (not measured).
