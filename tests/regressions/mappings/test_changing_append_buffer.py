"""Appends of shared memory that another process changes during the call."""

import ctypes
import mmap
import os
import threading

import pytest

from support import MIB, libc, make_depot_option, start_workers

RECORD_SIZE = 3 * MIB
RECORD_COUNT = 10


@pytest.mark.parametrize("changing_offset", [8, RECORD_SIZE // 2, RECORD_SIZE - 8])
def test_append_of_changing_buffer_is_stored_once(cluster, changing_offset):
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    path = cluster.mounts[0] / "file"
    memory = mmap.mmap(-1, RECORD_SIZE)

    def change_memory(_):
        while memory[0] < RECORD_COUNT:
            memory[changing_offset:changing_offset + 8] = os.urandom(8)

    collect_results = start_workers(change_memory, 1)
    with open(path, "ab", buffering=0) as file:
        for _ in range(RECORD_COUNT):
            assert file.write(memory) == RECORD_SIZE
            memory[0] += 1
    collect_results()
    assert path.stat().st_size == RECORD_COUNT * RECORD_SIZE
    assert path.read_bytes()[::RECORD_SIZE] == bytes(range(RECORD_COUNT))


@pytest.mark.parametrize("flags", [0, pytest.param(os.O_SYNC, marks=pytest.mark.xfail(
    reason="WI1: the first request of a synchronous append stores all of it", strict=False))])
def test_short_append_stores_only_its_returned_bytes(cluster, flags):
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    memory = mmap.mmap(-1, RECORD_SIZE)
    tail = ctypes.byref(ctypes.c_char.from_buffer(memory, RECORD_SIZE - MIB))
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND | flags)
    with open(descriptor, "ab", buffering=0) as file:
        for index in range(30):
            timer = threading.Timer(0.001 + 0.0003 * index, libc.mprotect, [tail, MIB, 0])
            timer.start()
            byte_count = file.write(memory)
            timer.join()
            libc.mprotect(tail, MIB, mmap.PROT_READ)
            assert os.fstat(file.fileno()).st_size == byte_count
            file.truncate(0)
