"""XM1: SQLite in WAL mode on two mounts, with a connection whose opening thread has exited."""

import os
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import make_depot_option, run_workers


def open_connection(mount):
    connection = sqlite3.connect(mount / "database", timeout=30, isolation_level=None,
                                 check_same_thread=False)
    connection.execute("PRAGMA journal_mode = WAL")
    connection.execute("PRAGMA synchronous = NORMAL")
    connection.execute("CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, value BLOB)")
    return connection


@pytest.mark.parametrize("opening_thread", ["exited"])
def test_wal_database_keeps_committed_rows(cluster, opening_thread):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    open_connection(cluster.mounts[0]).close()

    def insert_rows(worker_index):
        time.sleep(0.3 * worker_index)
        pool = ThreadPoolExecutor(1)
        connection = pool.submit(open_connection, cluster.mounts[worker_index]).result()
        time.sleep(1 - 0.3 * worker_index)  # Both connections are open before the first INSERT.
        if opening_thread == "exited":
            pool.shutdown()
        committed_keys = []
        try:
            for row_index in range(100):
                key = f"{worker_index}-{row_index}"
                connection.execute("INSERT INTO records VALUES (?, ?)", (key, os.urandom(1500)))
                committed_keys.append(key)
                time.sleep(0.02)
        except sqlite3.Error as error:
            print(f"worker {worker_index}, row {len(committed_keys)}: {error}", flush=True)
        connection.close()
        return committed_keys

    expected_keys = {key for keys in run_workers(insert_rows, 2) for key in keys}
    connection = open_connection(cluster.mounts[0])
    stored_keys = {key for key, _ in connection.execute("SELECT * FROM records")}
    missing_count = len(expected_keys - stored_keys)
    assert missing_count == 0, f"{missing_count} of {len(expected_keys)} committed rows are missing"
    assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    assert len(expected_keys) == 200, "a transaction failed without a fault"
