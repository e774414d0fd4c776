# UM1: SIGTERM to an SQLite writer corrupted its database

**Found by.** An independent model-run test of the client.

**Symptom.** A writer in WAL mode was terminated in `COMMIT`, on a slow tier. After further commits on another mount, the database was malformed.

**Cause.** The signal cancelled the save of the log that precedes an unlock of the mapped index. The next holder found an index of
unsaved frames. A lock that ended by `close` saved no other file either.

**Fix.** No signal ends that save, and a `close` that releases a lock on a mapped file makes it too. See also [UM2](UM02-growth-after-exit.md).

**Test.** `test_lock_on_mapped_index_outlasts_unsaved_log` in `tests/regressions/mount/test_killed_writer.py`.

**Cost.** Those waits; see [K32](K32-uninterruptible-exit.md).
