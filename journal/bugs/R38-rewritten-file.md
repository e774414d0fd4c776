# R38: a busy mount could not read a file that was being overwritten

**Found by.** An independent model-run test of the data path.

**Symptom.** `EIO`, with "allocation does not exist".

**Cause.** Each segment was freed while its read was queued, and each such failure counted as a loss.

**Fix.** Only a repeated failure of one segment counts. The retry uses its own channel, and the front of
the depot's queue.

**Test.** `tests/regressions/data/test_read_of_rewritten_file.py`.

**Cost.** One more connection to a depot, opened on demand (reasoned).
