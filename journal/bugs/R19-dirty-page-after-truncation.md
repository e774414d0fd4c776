# R19: a dirty page undid another mount's truncation

**Found by.** An independent model-run test of the mount.

**Symptom.** The file grew back to 1 MiB.

**Cause.** The write-back of a page could extend the file.

**Fix.** The mount clips a page at the size that it knows, and from format version 3 on the shard refuses a
commit of pages beyond the end.

**Second fix.** Before version 3, page faults wait, as for [G6](G06-extents-before-version-3.md).

**Failed attempt.** The mount fetched the record and clipped the pages again before their commit. A truncation could still
arrive between the two.

**Test.** `tests/regressions/mappings/test_shared_mappings.py` and `test_mapping_during_upgrade.py`; `PageWriteTest`.

**Cost.** Pages and other writes need separate commits (reasoned).
