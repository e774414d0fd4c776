# PR4: an asynchronous overwrite at a former end gave `EINTR` (partly open)

**Found by.** An independent model-run check of the promises.

**Cause.** To spare synchronous appenders a wait for each other, a revocation did not wait for the expiry of the old size of any
file with only blocking writes. The next asynchronous write at that offset could then have been an append.

**Fix.** It skips that wait only while a request is saving the file.

**Still open.** `EINTR` if the revocation overlapped such a request, or the lock was not free within 20 ms. A later independent model-run test
reproduced it with AIO over a log's last record, beside synced appends: 1 of 648 and 2 of 470 writes at a load average of 300, also with 1fbb2f0.
The call has no effect. No fix was attempted: `io_submit` has returned by then, so a fix would need another inference about the caller.

**Test.** `tests/regressions/mappings/test_async_overwrite_after_extension.py`, with one expected failure.
