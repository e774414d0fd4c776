# N21: deep AIO beside a mapping deadlocked the kernel's queue

**Found by.** An independent model-run test of the mount.

**Symptom.** 8,192 AIO writes and a page fault never completed.

**Cause.** The writes held all 4,608 background slots, and waited for a page whose read-ahead needed one.

**Fix.** At most 4,096 writes to files with pages are in progress. A further one waits 1 s, and then gets
`EAGAIN`, which frees its slot.

**Failed attempt.** The fix of G2 first gave each of these drops a thread that was polled, and the test timed
out. A write's drop now runs on its own thread.

**Test.** `tests/regressions/mappings/test_asynchronous_io.py`.

**Cost.** That `EAGAIN` (reasoned).
