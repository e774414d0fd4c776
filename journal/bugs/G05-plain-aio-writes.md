# G5: plain AIO writes at the end of a file failed

**Found by.** An independent model-run retest of the fixes for R10 to R20, K1 and K2, which caused it.

**Symptom.** Of two mounts that wrote the same header, one got `EIO`.

**Cause.** Every AIO write at the end counted as a possible append.

**Fix.** The mount reads the flags of the requests of `io_submit`, if there are at most 1,024.

**Given up:** the error for `io_uring` and untraceable callers. `fuse_write_flags` omits `IOCB_APPEND`. An `io_uring`
write arrives from a kernel worker after its submission entry was consumed, and the program may have reused that entry.
So `test_append_flag_replaces_no_synced_record` and the expected failure send the same requests, and need opposite
results. The error is the only answer that destroys nothing.

**Test.** `tests/regressions/mappings/test_asynchronous_io.py`, with one expected failure.

**Cost.** Two reads of the caller's memory for such a write (reasoned).
