# J6: an `io_uring` write was taken for the append that had just returned

**Found by.** Reasoning; an independent, model-run test reproduced it with a write that was linked to a timeout.

**Symptom.** A write at offset 16 succeeded, and landed at offset 80.

**Cause.** The kernel issued it on the return path of an `RWF_APPEND` call, which `/proc` still showed.

**Fix.** `io_uring` does that only on a handle with `O_DIRECT` and `O_NONBLOCK`. There, a matching append proves nothing, and the write is undetermined.

**What remains.** The two reasoned routes that need a full background queue or a second FUSE file system were not reproduced, and are unchanged.

**Test.** `tests/regressions/mappings/test_linked_write.py`.

**Cost.** `RWF_APPEND` on such a handle is saved before it returns, and gives `EINTR` if another mount has appended meanwhile.
