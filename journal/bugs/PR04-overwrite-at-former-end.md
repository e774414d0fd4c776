# PR4: an asynchronous overwrite at a former end gave `EINTR` (partly open)

**Found by.** An independent model-run check of the promises.

**Cause.** To spare synchronous appenders a wait for each other, a revocation did not wait for the expiry of the old size of any
file with only blocking writes. The next asynchronous write at that offset could then have been an append.

**Fix.** It skips that wait only while a request is saving the file.

**Still open.** `EINTR` if the revocation overlapped such a request, or the lock was not free within 20 ms. A later independent model-run test
reproduced it with AIO over a log's last record, beside synced appends: 1 of 648 and 2 of 470 writes at a load average of 300, also with 1fbb2f0.
The call has no effect. No fix was attempted: `io_submit` has returned by then, so a fix would need another inference about the caller.

**Second fix.** A writable open gave up on that expiry after the same 20 ms, so even a later handle could get `EINTR`. With 8 clusters on 2 cores, `test_overwrite_after_truncation_of_own_write_succeeds` failed
12 of 48 runs, and 1 of 24 with cba6541; that difference was not traced. No holder of the lock waits for such an open, so it now waits up to 500 ms, and 48 of 48 runs passed. An open after a remote change can take that long behind a blocked write.

**Test.** `tests/regressions/mappings/test_async_overwrite_after_extension.py`, with one expected failure.
