# PM5: one thread with AIO or `io_uring` exceeded a limit by its queue depth

**Found by.** An independent, model-run check of the promises. It read 67 to 70 MB/s under a limit of 4 MB/s.

**Cause.** No request waited for over 1 s, so every outstanding one completed once a second.

**Fix.** A direct read or write may wait 1 s for each such request of its thread that is waiting. The wait ends within 1 s if the limit is removed or the mount stops.

**Test.** `tests/regressions/mount/test_limited_asynchronous_reads.py`.

**Cost.** An exit with such requests outstanding waits for them, at the limit's rate.
