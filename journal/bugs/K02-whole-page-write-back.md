# K2: a mapped store undid another mount's bytes

**Found by.** Documented as a limit; an independent model-run test reproduced it.

**Symptom.** Synced bytes elsewhere in the page went back to their old value. SQLite in WAL mode on two mounts
lost commits.

**Cause.** The kernel writes a page back whole.

**Fix.** The mount keeps a copy of each page, and only the differences take effect. Sending only those would
make an extent of each counter, so it commits the whole page on the condition that no other mount has changed
it, and the differences after a conflict. SQLite locks its index to protect unsynced writes to other files, so
the unlock of a mapped file also saves the process's other files.

**Wrong guess.** That a forgotten copy can be replaced by the file's bytes and the list of changes: see
[G1](G01-unknown-changes.md) and [G4](G04-forgotten-copy.md). Dropping pages with their copies was rejected by
reasoning, since it loses pinned pages and limits the page cache.

**Test.** `tests/regressions/mappings/test_two_mounts.py`, `test_mapped_array.py`, `test_sqlite_wal.py`;
`PageWriteTest`.

**Cost.** Memory of up to `dirty_limit`. Measured in three alternating runs against 17f7a9b, on tmpfs without
throttling, on 32 shared cores at a load average near 200: storing and syncing 128 MiB took 0.75 to 1.0 s
instead of 0.40 to 0.45.
