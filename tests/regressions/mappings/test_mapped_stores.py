"""Stores through a shared mapping, combined with other calls on the same mount."""

import ctypes
import fcntl
import mmap
import multiprocessing
import os

import pytest

from support import check_precondition, libc, make_depot_option, start_workers

PAGE_SIZE = mmap.PAGESIZE
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE = 0x01, 0x02, 0x10
# The mount drops a file's pages within 100 ms of a commit or truncation.


@pytest.mark.parametrize("first_offset", [1000, PAGE_SIZE + 1000], ids=["same_page", "control"])
def test_mapped_store_survives_copy_into_same_page(cluster, first_offset):
    """`copy_file_range` keeps another process's stores to other bytes of the target page."""
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    source_path, target_path = cluster.mounts[0] / "source", cluster.mounts[0] / "target"
    source_path.write_bytes(b"c")
    target_path.write_bytes(bytes(2 * PAGE_SIZE))
    is_finished = multiprocessing.RawValue(ctypes.c_bool)

    def increment_counter(_index):
        """Returns the number of increments that the mapped counter lacks."""
        increment_count = 0
        with (open(target_path, "r+b") as file, mmap.mmap(file.fileno(), 8) as mapping,
              memoryview(mapping).cast("Q") as counter):
            while not is_finished.value:
                counter[0] += 1
                increment_count += 1
            mapping.flush()
            return increment_count - counter[0]

    collect_results = start_workers(increment_counter, 1)
    with open(source_path, "rb") as source, open(target_path, "r+b") as target:
        for index in range(1000):
            os.copy_file_range(source.fileno(), target.fileno(), 1, 0, first_offset + index)
    is_finished.value = True
    [lost_count] = collect_results()
    assert lost_count == 0, f"the counter lacks {lost_count} increments after msync"


@pytest.mark.parametrize("mode", [FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE, None],
                         ids=["punch_hole", "zero_range", "control"])
def test_locked_store_after_fallocate_is_saved(cluster, mode):
    """`msync` saves a locked record that was zeroed and then stored with its earlier value.

    The control zeroes the record with `pwrite`.
    """
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    offset, record = 100, b"r" * 100
    lost_count, file_count = 0, 5
    for index in range(file_count):
        path = cluster.mounts[0] / f"file{index}"
        path.write_bytes(b"r" * PAGE_SIZE)
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), PAGE_SIZE) as mapping:
            fcntl.lockf(file, fcntl.LOCK_EX, len(record), offset)
            check_precondition(mapping[offset] == record[0], "the mapping has the wrong content")
            if mode is None:
                os.pwrite(file.fileno(), bytes(len(record)), offset)
            else:
                result = libc.fallocate(file.fileno(), mode | FALLOC_FL_KEEP_SIZE,
                                        ctypes.c_long(offset), ctypes.c_long(len(record)))
                check_precondition(result == 0, f"fallocate: errno={ctypes.get_errno()}")
            mapping[offset:offset + len(record)] = record
            mapping.flush()
        content = (cluster.mounts[1] / path.name).read_bytes()
        lost_count += content[offset:offset + len(record)] != record
    assert lost_count == 0, f"{lost_count} of {file_count} records read as zeros after msync"
