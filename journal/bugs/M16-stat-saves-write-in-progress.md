# M16: a mapping had zeros below the size that `fstat` had reported

**Found by.** A model's run of `test_write_back.py`, in 6 of 12 runs.

**Symptom.** While one thread extended a file, another read a zero at its last byte.

**Cause.** The fix for [ZM2](ZM02-ctime-after-failover.md) lets `stat` save the dirty bytes. That included a write in progress, whose size
is hidden until its page is dropped. A saved size is never hidden.

**Fix.** `stat` saves nothing during such a write. A thread that called `fsync` in a loop did not show the fault in 8 runs. The background
write-back could still commit inside that window (reasoned, not seen).

**Test.** `test_size_of_a_write_in_progress_exposes_no_page_padding`, which then passed 16 of 16 runs.

**Cost.** The times of a `stat` that overlaps a write need not be final.
