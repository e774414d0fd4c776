"""An extending FALLOC_FL_ZERO_RANGE beside another mount's appends."""

import ctypes
import os
import threading

from support import MIB, check_precondition, libc, make_depot_option

FALLOC_FL_ZERO_RANGE = 0x10


def append_bytes(path, has_appended, is_finished):
    with open(path, "ab", buffering=0) as file:
        while not is_finished.is_set():
            file.write(b"x")
            os.fsync(file.fileno())
            has_appended.set()


def test_extending_zero_range_is_atomic(cluster):
    """An append precedes the call and is zeroed, or follows it and lands after the range."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    byte_counts = []
    for index in range(40):
        has_appended, is_finished = threading.Event(), threading.Event()
        with open(cluster.mounts[0] / str(index), "w+b", buffering=0) as file:
            writer = threading.Thread(target=append_bytes, daemon=True, args=(
                cluster.mounts[1] / str(index), has_appended, is_finished))
            writer.start()
            has_appended.wait()
            result = libc.fallocate(file.fileno(), FALLOC_FL_ZERO_RANGE, ctypes.c_long(0),
                                    ctypes.c_long(MIB))
            check_precondition(result == 0, f"fallocate failed with errno {ctypes.get_errno()}")
            is_finished.set()
            writer.join()
            byte_counts.append(os.pread(file.fileno(), MIB, 0).count(b"x"))
    assert not any(byte_counts), f"appended bytes within the range: {byte_counts}"
