# YM3: an untraceable caller's write under a lock was lost

**Found by.** An independent model-run test of the client.

**Symptom.** Up to 23 of 5,000 locked writes to a growing file gave `EIO`, as did the file's other handles.

**Cause.** The offset still counted as a size that an append may have read, since any later change of size cancelled
its expiry.

**Fix.** A later change keeps only its own size. A refusal is no longer a lost write; see [G5](G05-plain-aio-writes.md)
for the `EINTR` that remains.

**Test.** `test_locked_writes_to_a_growing_file_are_saved` in `tests/regressions/mappings/test_undetermined_writes.py`.

**Cost.** None (reasoned).
