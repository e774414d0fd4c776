# K13: `fstat` shrank without an error after a lost write

**Found by.** Documented as a limit; an independent model-run test reproduced it.

**Symptom.** The size fell from 104 to 100 if the process had another handle, or the opening thread had ended.

**Cause.** GETATTR names no handle.

**Fix.** The mount duplicates the caller's descriptor with `pidfd_getfd` and closes it. That FLUSH names the
handle.

**Second fix.** An untraceable caller, whose descriptor cannot be found, gets the unsaved size while all handles of
its process await their error. All callers outside the mount's PID namespace count as one process. Their `stat` by
path gets that size too.

**Given up:** such a caller that also has a later handle. `fuse_getattr` passes no file to `fuse_update_get_attr`,
and the same GETATTR serves `stat` and permission checks, so no reply is right for both handles. A new inode
generation made the older handle's `fstat` fail, but also its reads of saved bytes; see [K14](K14-false-end-after-loss.md).

**Test.** `tests/regressions/mappings/test_kernel_state_after_loss.py`; `test_untraceable_callers.py`, with one
expected failure.

**Cost.** One more request for each `fstat` while a lost extension is pending (reasoned).
