# R3: an evicted handle could truncate a file

**Found by.** An independent model-run test of the metadata service.

**Symptom.** `ftruncate` or a hole punch by an evicted lock holder succeeded, and destroyed the next
holder's synced bytes.

**Cause.** SETATTR and FALLOCATE ignored their handle, and took a writer of the current session.

**Fix.** They resize through the handle's writer, so the shard checks its session even before the mount
knows of the eviction. Writes also check the session before they clear setuid bits. `fchmod`, `futimens` and
`fsetxattr` carry no handle in FUSE, and still work.

**Test.** `tests/regressions/mount/test_evicted_handles.py`.

**Cost.** None beyond R4's (reasoned).
