"""SQLite in write-ahead log mode, which shares an index through a mapping of its -shm file."""

import contextlib
import os
import sqlite3
import time

from support import make_depot_option, run_workers


def connect_database(mount):
    return contextlib.closing(sqlite3.connect(mount / "database", timeout=30, isolation_level=None))


def test_wal_database_keeps_committed_rows(cluster):
    """Each transaction of two writers either fails or is in the database afterwards."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    with connect_database(cluster.mounts[0]) as connection:
        connection.execute("PRAGMA journal_mode = WAL")
        connection.execute("CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB)")

    def insert_rows(worker_index):
        """Returns the keys that were committed before the deadline or the first error."""
        committed_keys = []
        deadline = time.monotonic() + 10
        with (contextlib.suppress(sqlite3.Error),
              connect_database(cluster.mounts[worker_index]) as connection):
            connection.execute("PRAGMA wal_autocheckpoint = 50")
            while time.monotonic() < deadline:
                key = f"{worker_index}-{len(committed_keys)}"
                connection.execute("INSERT INTO records VALUES (?, ?)", (key, os.urandom(1500)))
                committed_keys.append(key)
                connection.execute("SELECT count(*) FROM records").fetchall()
                time.sleep(0.005)
        return committed_keys

    expected_keys = {key for keys in run_workers(insert_rows, len(cluster.mounts)) for key in keys}
    try:
        with connect_database(cluster.mounts[0]) as connection:
            stored_keys = {key for key, _ in connection.execute("SELECT * FROM records")}
    except sqlite3.DatabaseError as error:
        raise AssertionError(f"after {len(expected_keys)} commits: {error}") from None
    missing_count = len(expected_keys - stored_keys)
    assert missing_count == 0, f"{missing_count} of {len(expected_keys)} committed rows are missing"
