# XM1: SQLite failed once the opening thread had exited

**Found by:** an independent model-run test of the clients.

**How it showed:** SQLite in WAL mode with `synchronous=NORMAL` on two mounts gives I/O errors once the thread that opened a connection has exited.

**Cause:** `save_related_files` found a process's files by the opening thread's ID. This remained of K2.

**Fix:** A writable handle records the ID of the opening process, which outlasts its other threads.

**Test:** `tests/regressions/mappings/test_sqlite_wal_threads.py`.

**Cost:** One read of `/proc/TID/status` for each writable open (not measured).
