"""J29: what the next holder of a lock reads after the previous one has closed the locked file."""

import fcntl
import mmap
import multiprocessing
import os
import struct
import time

import pytest

from small_cluster import create_small_cluster
from support import check_precondition, create_file

ROUND_COUNT = 5


def set_lock(descriptor, kind, is_unlock=False):
    if kind == "flock":
        fcntl.flock(descriptor, fcntl.LOCK_UN if is_unlock else fcntl.LOCK_EX)
    else:
        command = fcntl.F_OFD_SETLKW if kind == "ofd" else fcntl.F_SETLKW
        lock_type = fcntl.F_UNLCK if is_unlock else fcntl.F_WRLCK
        fcntl.fcntl(descriptor, command, struct.pack("hhqqi4x", lock_type, 0, 0, 0, 0))


@pytest.mark.parametrize("kind, has_unlock", [
    pytest.param("flock", False, id="flock"),
    pytest.param("ofd", False, id="ofd"),
    pytest.param("flock", True, id="control_unlock"),
    pytest.param("posix", False, id="control_posix_lock"),
])
def test_next_holder_reads_log_that_index_describes(cluster, kind, has_unlock):
    """A mapped index holds the length of a log. Its lock protects both files."""
    mount, other_mount = create_small_cluster(cluster)
    results = []
    for round_index in range(ROUND_COUNT):
        index_name, log_name = f"index{round_index}", f"log{round_index}"
        create_file(mount / index_name, b"\0", 0)
        has_lock = multiprocessing.Event()

        def append_record():
            log = os.open(mount / log_name, os.O_WRONLY | os.O_CREAT)
            index = os.open(mount / index_name, os.O_RDWR)
            set_lock(index, kind)
            has_lock.set()
            time.sleep(0.1)
            mapping = mmap.mmap(index, 1)
            mapping[0] = os.write(log, b"record")
            if has_unlock:
                set_lock(index, kind, is_unlock=True)
            mapping.close()
            os.close(index)
            time.sleep(1)

        writer = multiprocessing.Process(target=append_record)
        writer.start()
        check_precondition(has_lock.wait(30), "the writer did not get the lock within 30 s")
        with open(other_mount / index_name, "r+b") as index_file:
            set_lock(index_file.fileno(), kind)
            results.append((index_file.read()[0], len((other_mount / log_name).read_bytes())))
        writer.join()
    assert set(results) == {(6, 6)}, f"(index_value, log_size) of each round: {results}"
