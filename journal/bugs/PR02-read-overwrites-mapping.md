# PR2: an asynchronous read overwrote a mapped file

**Found by.** An independent model-run check of the promises.

**Symptom.** A thread submitted a read of one file, and then wrote to that file from a shared mapping of another. The mapped file received the bytes of the read.

**Cause.** The mount stores a read's bytes in the file behind its mapped buffer ([R10](R10-read-into-mapping.md)), and took the source buffer of the next call for that buffer.

**Fix.** The call must be a read of that file and range, which waits for this request; see [caller-inspection.md](../caller-inspection.md).

**Test.** `test_call_attribution.py` and the model test `test_mixed_calls.py`, in `tests/regressions/mappings`.
