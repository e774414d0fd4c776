"""J25: a mapping of a growing file, read up to the size that `fstat` reports."""

import ctypes
import itertools
import mmap
import multiprocessing
import os
import time

import pytest

from small_cluster import create_small_cluster
from support import MIB, libc, run_workers

RUN_SECONDS, ROUND_SECONDS = 90, 1
CORE_COUNT = 2
FILE_COUNT, READER_COUNT = 4, 8
WORKER_COUNT = FILE_COUNT * (2 + READER_COUNT)
MAPPING_SIZE = 64 * MIB


def map_file(descriptor):
    """Maps past the end of the file, which the mmap module refuses."""
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, ctypes.c_size_t(MAPPING_SIZE), mmap.PROT_READ, mmap.MAP_SHARED,
                        descriptor, ctypes.c_long(0))
    return (ctypes.c_ubyte * MAPPING_SIZE).from_address(address)


@pytest.mark.parametrize("has_closer", [pytest.param(True, id="concurrent_close"),
                                        pytest.param(False, id="control")])
def test_mapping_has_no_zero_below_size(cluster, has_closer):
    """One process extends a file with nonzero bytes, while another opens and closes it."""
    # With few cores, the mount's thread is often preempted between a write and its page drop.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORE_COUNT])
    [mount] = create_small_cluster(cluster, mount_count=1)
    test_deadline = time.monotonic() + RUN_SECONDS
    for round_index in itertools.count():
        paths = [mount / f"log{round_index}_{index}" for index in range(FILE_COUNT)]
        for path in paths:
            path.write_bytes(b"record")
        barrier = multiprocessing.Barrier(WORKER_COUNT)

        def run_worker(worker_index):
            index, file_index = divmod(worker_index, FILE_COUNT)
            path, zero_offsets = paths[file_index], set()
            descriptor = os.open(path, os.O_RDONLY if index > 1 else os.O_WRONLY)
            os.lseek(descriptor, 0, os.SEEK_END)
            mapping = map_file(descriptor) if index > 1 else None
            barrier.wait()
            deadline = time.monotonic() + ROUND_SECONDS
            while time.monotonic() < deadline and (index != 1 or has_closer):
                if index == 0:
                    os.write(descriptor, b"record")
                elif index == 1:
                    os.close(os.open(path, os.O_WRONLY))
                elif mapping[offset := os.fstat(descriptor).st_size - 1] == 0:
                    zero_offsets.add(offset)
            return zero_offsets

        zero_offsets = set().union(*run_workers(run_worker, WORKER_COUNT))
        assert not zero_offsets, f"{zero_offsets=} in round {round_index}"
        if time.monotonic() > test_deadline:
            break
