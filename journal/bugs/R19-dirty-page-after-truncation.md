# R19: a dirty page undid another mount's truncation

**Found by.** An independent model-run test of the mount.

**Symptom.** The file grew back to 1 MiB.

**Cause.** The write-back of a page could extend the file.

**Fix.** The mount clips a page at the size that it knows, and from format version 3 on the shard refuses a
commit of pages beyond the end.

**Still open.** Before version 3, a page that was written back, but not committed, before the truncation. No
fix was tried. `test_forgotten_page_copies.py` has the expected failure.

**Test.** `tests/regressions/mappings/test_shared_mappings.py`; `PageWriteTest`.

**Cost.** Pages and other writes need separate commits (reasoned).
