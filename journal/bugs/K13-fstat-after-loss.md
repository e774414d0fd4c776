# K13: `fstat` shrank without an error after a lost write

**Found by.** Documented as a limit; an independent model-run test reproduced it.

**Symptom.** The size fell from 104 to 100 if the process had another handle, or the opening thread had ended.

**Cause.** GETATTR names no handle.

**Fix.** The mount duplicates the caller's descriptor with `pidfd_getfd` and closes it. That FLUSH names the
handle.

**Still open.** An untraceable caller, whose descriptor cannot be found.

**Test.** `tests/regressions/mappings/test_kernel_state_after_loss.py`; an expected failure in
`test_untraceable_callers.py`.

**Cost.** One more request for each `fstat` while a lost extension is pending (reasoned).
