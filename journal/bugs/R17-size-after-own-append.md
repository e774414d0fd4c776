# R17: a mount could not read the end of its own synced append

**Found by.** An independent model-run history check.

**Symptom.** After concurrent appends, 10 to 21% of `sendfile`, `copy_file_range` and mapped reads ended
early.

**Cause.** The append landed beyond the kernel's size, which only the periodic check raised.

**Fix.** A save raises the size before its reply.

**Test.** `tests/regressions/mappings/test_size_after_concurrent_appends.py`.

**Cost.** One drop and notification for such a save (reasoned).
