"""XC6: a mapping lacks appended bytes that its own process has already read."""

import ctypes
import mmap
import os
import time
from collections import Counter

import pytest

from support import MIB, capture_error, libc, make_depot_option, run_workers


@pytest.mark.parametrize("method", ["pread"])
def test_mapping_has_bytes_that_were_read(cluster, method):
    """The control finds the end of the file with fstat."""
    cluster.create(make_depot_option(4), mount_count=2)
    (cluster.mounts[0] / "log").write_bytes(b"x" * 80)
    deadline = time.monotonic() + 10

    def append_records():
        descriptor = os.open(cluster.mounts[0] / "log", os.O_WRONLY | os.O_APPEND | os.O_SYNC)
        while time.monotonic() < deadline:
            os.write(descriptor, b"x" * 80)
            time.sleep(0.005)

    def follow_log():
        descriptor, outcomes = os.open(cluster.mounts[1] / "log", os.O_RDONLY), Counter()
        libc.mmap.restype = ctypes.c_void_p
        address = libc.mmap(None, ctypes.c_size_t(MIB), mmap.PROT_READ, mmap.MAP_SHARED,
                            descriptor, ctypes.c_long(0))
        view = memoryview((ctypes.c_char * MIB).from_address(address))
        copy_descriptor, size = os.memfd_create("copy"), 0
        while time.monotonic() < deadline:
            if method == "pread":
                size += len(os.pread(descriptor, 4096, size))
            else:
                size = os.fstat(descriptor).st_size
            # A system call gives EFAULT where a load would raise SIGBUS.
            error = capture_error(os.pwrite, copy_descriptor, view[size - 1:size], 0)
            outcomes[error or os.pread(copy_descriptor, 1, 0)] += 1
        return outcomes

    outcomes = run_workers(lambda index: [follow_log, append_records][index](), 2)[0]
    assert set(outcomes) == {b"x"}, f"the last byte in the mapping: {dict(outcomes)}"
