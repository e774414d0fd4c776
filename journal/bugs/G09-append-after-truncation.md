# G9: an unrecognized `RWF_APPEND` left a hole after a truncation (partly open)

**Found by.** Reading the code for [XC5](XC05-append-after-loss.md), and then a test.

**Symptom.** If another mount truncated the file before the commit, the bytes landed at the old end, after zeros.

**Cause.** As in [G5](G05-plain-aio-writes.md), the request equals that of a plain write, for which that result is right.

**Fix.** Such a write is committed before its reply, so only a change during the call matters. From metadata version 3 on,
the shard refuses it if the file ends before its offset. That is no lost write: the call gives `EINTR` without an effect.
The mount first updates the kernel's size, so the repetition of either kind of write succeeds. Also corrected:

- The later requests of a long asynchronous call are refused with the first.
- A write that returns after a truncation raises the kernel's size again, so that size is read back after the write.

**Failed attempts.** A refusal at write-back lost plain writes whenever another mount truncated a log, and was undone.
`EAGAIN` did not make `io_uring` repeat the write by itself.

**Given up:** untraceable callers, if the truncation overlaps the call. Refusing their writes
[ended ordinary programs](QC01-truncation-ends-writers.md), and was undone. By reasoning, any such append still lands in a hole if the file is both truncated and extended past it during
the call.

**Second fix.** The stress test still left holes through `io_uring`. A write that returns after the truncation was noticed only if
it had raised the recorded size, and no probe had confirmed that size since. Otherwise the kernel kept the write's end as its size, and the
next append counted as a plain write. A delayed reply reproduces that. Now every fall below the end of the last
write is read back once the file's lock has been free. By reading, a size could also expire before a probe had confirmed its successor; it no longer does.

**Test.** `tests/regressions/mappings/test_undetermined_writes.py` and `test_asynchronous_io.py`;
`test_write_that_returns_after_a_truncation_leaves_no_old_size` in `test_calls_beside_truncation.py`.

**Cost.** One commit for each `io_uring` request at the end of a file (not measured). A plain write there can get `EINTR`
during another mount's truncation. In the stress test on a loaded machine, the second fix lowered the truncations in 40 s from about 2,000 to 1,400.
