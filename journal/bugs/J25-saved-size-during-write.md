# J25: a mapping had a zero below `st_size` while another process closed the file

**Found by.** Reasoning ([M16](M16-stat-saves-write-in-progress.md)); an independent, model-run test reproduced it.

**Cause.** The mount hides the size of a write until its page is dropped, but never a saved size. Another process's `close` could commit that write in between.

**Fix.** In that state, a reply with the file's attributes waits for the drop, for at most 1 s.

**Rejected by reasoning.** Holding the commit back: the drop can wait for a page fill, which waits for the commit of an append. Hiding the saved size: it may be another mount's.

**Test.** `tests/regressions/mappings/test_mapped_tail.py`.

**Cost.** That wait, only for a file with pages.
