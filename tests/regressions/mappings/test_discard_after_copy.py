"""The kernel discards the target's pages when the caller of `copy_file_range` next runs."""

import mmap
import multiprocessing
import os
import time

import pytest

from support import create_file, get_worker_cpu, make_depot_option, start_workers

FILE_COUNT = 4
COPY_OFFSET = 1000


@pytest.mark.parametrize("opens_early", [True, False], ids=["earlier_handle", "later_handle"])
def test_store_survives_return_of_starved_copy(cluster, opens_early):
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    source = os.open(create_file(cluster.mounts[0] / "source", b"c", 0), os.O_RDONLY)
    cpus = {get_worker_cpu()}
    is_starving = multiprocessing.RawValue("b")

    def occupy_cpu(_index):
        os.sched_setaffinity(0, cpus)
        deadline = time.monotonic() + 20
        while is_starving.value and time.monotonic() < deadline:
            pass

    def copy_byte(_index):
        previous_cpus = os.sched_getaffinity(0)
        os.sched_setaffinity(0, cpus)
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        length = os.copy_file_range(source, target, 1, 0, COPY_OFFSET)
        os.sched_setaffinity(0, previous_cpus)
        return length

    for index in range(FILE_COUNT):
        path = create_file(cluster.mounts[0] / f"target{index}", bytes(mmap.PAGESIZE), 0)
        target, reader = os.open(path, os.O_WRONLY), os.open(path, os.O_RDONLY)
        descriptor = os.open(path, os.O_RDWR) if opens_early else None
        is_starving.value = True
        wait_for_load = start_workers(occupy_cpu, 2)
        wait_for_copy = start_workers(copy_byte, 1)
        while os.pread(reader, 1, COPY_OFFSET) != b"c":
            pass
        time.sleep(0.001)
        mapping = mmap.mmap(descriptor or os.open(path, os.O_RDWR), 0)
        mapping[:5] = b"store"
        is_starving.value = False
        wait_for_load()
        assert wait_for_copy() == [1]
        mapping.flush()
        assert os.pread(reader, 5, 0) == b"store"
