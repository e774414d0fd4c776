# R12: a locked store zeroed other mounts' bytes after an extension

**Found by.** An independent model-run test of the mount.

**Symptom.** Another mount's synced record in the former last page became zeros.

**Cause.** The digests ended at the size of the fill, and the padding counted as stored.

**Fix.** A page copy includes its padding. The size is raised by a notification, because a reply makes the
kernel zero the rest of the last page at some later time.

**Test.** `tests/regressions/mappings/test_shared_mappings.py`, `test_locked_store_in_last_page.py`.

**Cost.** See [K2](K02-whole-page-write-back.md).
