# G9: an unrecognized `RWF_APPEND` leaves a hole after a truncation (open)

**Found by.** Reading the code for [XC5](XC05-append-after-loss.md), and then a test.

**Symptom.** If another mount truncates the file before the commit, the bytes land at the old end, after zeros.

**Cause.** As in [G5](G05-plain-aio-writes.md), the request equals that of a plain write, for which that result is right.

**Given up:** the shard refused such commits with `EIO`. An independent model-run retest then lost plain writes from
containers and `io_uring` whenever another mount truncated a log, which is far more common. It was undone.

**Test.** An expected failure, and `test_plain_ring_write_survives_a_truncation`, in
`tests/regressions/mappings/test_asynchronous_io.py`.
