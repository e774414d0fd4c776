# WE3: `utimensat` on a dirty file applied twice

**Found by.** An independent model-run retest of the fix for UC3.

**Symptom.** A mount set the mtime before `close`, as `cp -p` does. Another mount saw it and set a later one, which then reverted: 203 of 400 times,
without a fault.

**Cause.** The commit of the dirty bytes carried the mtime, to save a command. The following SetAttributes was skipped only if the record was still unchanged.

**Fix.** The commit has the time of the write, and only SetAttributes sets the mtime. Shards still replay the older log entries.

**Test.** `tests/regressions/names/test_times_of_dirty_file.py`.

**Cost.** Reasoned: one more commit and intent for each file that `tar` or `cp -p` writes.
