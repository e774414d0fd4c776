# G5: plain AIO writes at the end of a file failed

**Found by.** An independent model-run retest of the fixes for R10 to R20, K1 and K2, which caused it.

**Symptom.** Of two mounts that wrote the same header, one got `EIO`.

**Cause.** Every AIO write at the end counted as a possible append.

**Fix.** The mount reads the flags of the requests of `io_submit`, if there are at most 1,024.

**Second fix.** For `io_uring` and untraceable callers, the write is [saved before its reply](G09-append-after-truncation.md),
so writes that follow each other succeed, and none is lost.

**Given up:** `EINTR`, without an effect, if the two calls overlap; `EIO` after the first MiB of a call. `fuse_write_flags`
omits `IOCB_APPEND`, and an `io_uring` write arrives after its submission entry was consumed. So an append and a plain write
send the same request, and need opposite results. In a trial, `io_uring` passed `EAGAIN` on instead of repeating the write.

**Test.** `tests/regressions/mappings/test_asynchronous_io.py`; an expected failure in `test_undetermined_writes.py`.

**Cost.** Two reads of the caller's memory for such a write (reasoned).
