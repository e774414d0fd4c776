# PR4: an asynchronous overwrite at a former end gave `EINTR`

**Found by.** An independent model-run check of the promises.

**Cause.** To spare synchronous appenders a wait for each other, a revocation did not wait for the expiry of the old size of any
file with only blocking writes. The next asynchronous write at that offset could then have been an append.

**Fix.** It skips that wait only while a request is saving the file.

**Still possible, by reasoning.** `EINTR` if the revocation overlapped such a request, or the lock was not free within 20 ms.

**Test.** `tests/regressions/mappings/test_async_overwrite_after_extension.py`.
