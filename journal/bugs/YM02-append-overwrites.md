# YM2: `RWF_APPEND` through AIO or `io_uring` overwrote synced records

**Found by.** An independent model-run test of the client.

**Symptom.** With one appender on each of two mounts, 11 of 1,123 synced records were lost.

**Cause.** Former sizes counted as possible offsets of an append only after a file's first write with unknown flags. A lost
write also left its end as a lower bound for such offsets (from reading the code).

**Fix.** Former sizes count from the start, and a size that is read back lowers that bound. See also
[G9](G09-append-after-truncation.md). The finder's script then lost none of 2,681 records. In it, 2% of the AIO calls and 32% of
the `io_uring` calls were refused.

**Second fix.** The trial for [K17](K17-noappend-flag.md) showed appends below that bound just after a truncation. Each such
write now lowers the bound to the file's size. By reasoning, a further extension before that check still hides the append.

**Test.** `tests/regressions/mappings/test_undetermined_writes.py`; for the second fix, only `KernelInodesTest`.

**Cost.** Another mount's change of size waits up to 20 ms for the lock of a writable file that this mount has not
written yet (reasoned).
