# XM1: sqlite opening thread (open)

**Found by:** an independent model-run test of the clients.

**How it showed:** SQLite in WAL mode with `synchronous=NORMAL` on two mounts gives I/O errors once the thread that opened a connection has exited.

**Cause:** By reading: `save_related_files` finds a process's files by the opening thread's ID. This remains of K2.

**Fix:** None merged. Recording the thread group at the open should suffice.

**Test:** `tests/regressions/mappings/test_sqlite_wal_threads.py`, an expected failure.
