# UM4: another mount's truncation ended 32-bit programs that wrote to the file

**Found by.** An independent model-run test of the client.

**Symptom.** `write` gave `EINTR` without a signal, as in [QC1](QC01-truncation-ends-writers.md).

**Cause.** The mount could read such a call, but did not know its number, and treated it as an asynchronous write.

**Fix.** Only a write through AIO or `io_uring`, or one whose thread does not sleep within 100 ms, is refused past the end of the file.
So [G9](G09-append-after-truncation.md) applies to 32-bit programs, as to other untraceable callers.

**Test.** `test_untraceable_program_survives_truncations_of_its_output` in `tests/regressions/mappings/test_undetermined_writes.py`.
