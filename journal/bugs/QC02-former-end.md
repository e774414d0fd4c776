# QC2: overwrites at a former end of a file gave `EINTR`

**Found by.** An independent model-run retest of the fix for [YM2](YM02-append-overwrites.md), which caused it.

**Symptom.** An `io_uring` write to an idle file was refused, and so was each write that followed it.

**Cause.** Former sizes never expired for a file that had only had ordinary writes. Any write at the end of a refused one
counted as a part of it.

**Fix.** Those sizes expire in the background. Only a write that follows a full request, or was queued with it, is such a part.

**Test.** `test_overwrites_at_a_former_end_are_not_refused` in `tests/regressions/mappings/test_undetermined_writes.py`.

**Cost.** After another mount changes the size of a writable file, a thread takes that file's lock once (reasoned).
