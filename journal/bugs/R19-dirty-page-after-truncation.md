# R19: a dirty page undid another mount's truncation

**Found by.** An independent model-run test of the mount.

**Symptom.** The file grew back to 1 MiB.

**Cause.** The write-back of a page could extend the file.

**Fix.** The mount clips a page at the size that it knows, and from format version 3 on the shard refuses a
commit of pages beyond the end.

**Second fix.** Before version 3, the mount fetches the record before it uploads pages, and clips them again before
their commit.

**Given up:** before version 3, a truncation between that check and the commit's arrival. The released shard has no
condition on a commit, and a later repair by the mount could remove another mount's extension.

**Test.** `tests/regressions/mappings/test_shared_mappings.py`; `PageWriteTest`; `test_forgotten_page_copies.py`, with one
expected failure.

**Cost.** Pages and other writes need separate commits, and before version 3 one more round trip (reasoned).
