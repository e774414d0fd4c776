# PR1: an asynchronous overwrite was appended

**Found by.** An independent model-run check of the promises.

**Symptom.** A thread submitted an overwrite, and then called `pwritev2` with `RWF_APPEND`. The overwrite landed at the end, and `fsync` succeeded.
An asynchronous `RWF_NOAPPEND` before a plain append was appended likewise.

**Cause.** The mount took the flags of the thread's next call.

**Fix.** A call counts only if it matches the request, and if the thread waits for that request; see [caller-inspection.md](../caller-inspection.md), which has the cost.
The detection of `io_uring` handles and of rollbacks uses the same matching now; no failure of those two was reproduced.

**Test.** `test_call_attribution.py` and the model test `test_mixed_calls.py`, in `tests/regressions/mappings`.
