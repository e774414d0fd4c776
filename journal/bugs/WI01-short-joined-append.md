# WI1: a short append stores more than it returns

**Found by.** An independent model-run retest of the fix for [UC1](UC01-append-of-changing-buffer.md).

**Symptom.** Another thread protects the last third of a 3 MiB buffer during the call. The append returns 2 MiB and stores 3. If the thread then appends
with the same arguments, the first MiB is dropped (33 of 50). The excess is as old as K15's fix; UC1's fix added the drop.

**Cause.** The first request appends the whole record. The request that never came is then expected from the next call, which the mount cannot tell from the first by its arguments.

**Open.** No fix was attempted. UC1's fix stays, because a buffer that changes is far more common than one that becomes unreadable. The thread's count of
completed writes in `/proc` might tell the calls apart, but would leave the excess.

**Test.** The expected failure in `tests/regressions/mappings/test_changing_append_buffer.py` shows the excess.
