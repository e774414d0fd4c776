# G5: plain AIO writes at the end of a file failed

**Found by.** An independent model-run retest of the fixes for R10 to R20, K1 and K2, which caused it.

**Symptom.** Of two mounts that wrote the same header, one got `EIO`.

**Cause.** Every AIO write at the end counted as a possible append.

**Fix.** The mount reads the flags of the requests of `io_submit`, if there are at most 1,024. For `io_uring`
and untraceable callers the error remains.

**Test.** `tests/regressions/mappings/test_asynchronous_io.py`, with one expected failure.

**Cost.** Two reads of the caller's memory for such a write (reasoned).
