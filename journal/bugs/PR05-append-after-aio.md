# PR5: a long append after an AIO append was torn

**Found by.** An independent model-run check of the promises.

**Symptom.** Another mount's append landed inside a blocking append of 2 MiB: 16 and 17 of 20 in two runs of the test.

**Cause.** The asynchronous call's length was unknown, so the thread's next request counted as its continuation, and was not joined.

**Fix.** Only a matched blocking call can be continued, and the thread's count of writes tells it from the next; see [long-appends.md](../long-appends.md).

**Test.** `test_blocking_append_after_aio_append_is_atomic` in `tests/regressions/mappings/test_long_appends.py`. Its first version passed without the fix, because a
readable synchronous handle moves the kernel's size between the calls.
