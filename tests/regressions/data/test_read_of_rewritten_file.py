"""A read that is slower than the release of the bytes that it was sent for."""

import os
import random
import threading
import time

import pytest

from support import KIB, MIB, capture_error, make_depot_option

DEPOT_NAMES = ["ssd-0", "ssd-1", "ssd-2"]
DEPOT_BANDWIDTH = "25MB/s"
DATASET_SIZE = 256 * MIB
CHECKPOINT_SIZE = 4 * MIB
# The pending reads of 512 KiB take the tier about 7 s.
READER_COUNT = 1000


def read_random_blocks(path, stop_event):
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    while not stop_event.is_set():
        capture_error(os.pread, descriptor, 512 * KIB, random.randrange(8 * MIB, DATASET_SIZE, MIB))


def overwrite_repeatedly(path, stop_event):
    while not stop_event.wait(0.5):
        with path.open("r+b") as file:
            file.write(bytes(CHECKPOINT_SIZE))


@pytest.mark.parametrize("overwritten_name", ["checkpoint"])
@pytest.mark.hard_timeout(600)  # It takes a minute on idle CPUs, and three on busy ones.
def test_read_succeeds_while_file_is_overwritten(cluster, overwritten_name):
    """A busy mount can read a file that another mount overwrites about every 2 s."""
    cluster.create("--no-throttle", make_depot_option(len(DEPOT_NAMES)), mount_count=2,
                   lease_seconds=120)
    writer_mount, reader_mount = cluster.mounts
    (writer_mount / "dataset").write_bytes(bytes(DATASET_SIZE))
    for name in ("checkpoint", "other"):
        (writer_mount / name).write_bytes(bytes(CHECKPOINT_SIZE))
    cluster.add_setting(DEPOT_NAMES, f"bandwidth_limit = '{DEPOT_BANDWIDTH}'")

    stop_event = threading.Event()
    threading.Thread(target=overwrite_repeatedly, daemon=True,
                     args=(writer_mount / overwritten_name, stop_event)).start()
    for _ in range(READER_COUNT):
        threading.Thread(target=read_random_blocks, daemon=True,
                         args=(reader_mount / "dataset", stop_event)).start()
    time.sleep(5)
    descriptor = os.open(reader_mount / "checkpoint", os.O_RDONLY | os.O_DIRECT)
    error = None
    for _ in range(3):
        error = error or capture_error(os.pread, descriptor, 4 * KIB, MIB)
    stop_event.set()
    log_lines = [line for line in cluster.read_logs("mount1").splitlines() if "level=error" in line]
    assert error is None, f"read: {error}; {log_lines[-1:]}"
