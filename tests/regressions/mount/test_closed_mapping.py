"""A job maps a file, closes it, stores and unmaps it without msync, and runs again elsewhere."""

import ctypes
import mmap
import os
import time

import pytest

from mount.test_killed_writer import check_rerun, create_partitionable_cluster
from mount.test_syncfs import RELEASE
from partitions import end_partitions, list_ports, schedule_end_of_partitions, start_partition
from support import capture_error, create_file, libc

PAGE_COUNT = 200
LAPSE_SECONDS = 3


def store_after_close(cluster):
    """Returns the file's paths, and a function that unmaps b"old" in every second page."""
    create_partitionable_cluster(cluster)
    paths = [mount / "file" for mount in cluster.mounts]
    size = PAGE_COUNT * mmap.PAGESIZE
    with open(create_file(paths[0], bytes(size), 0), "r+b") as file:
        libc.mmap.restype = ctypes.c_void_p  # The module mmap would keep a descriptor.
        address = libc.mmap(None, size, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), None)
    for offset in range(0, size, 2 * mmap.PAGESIZE):
        ctypes.memmove(address + offset, b"old", 3)
    return paths, lambda: libc.munmap(ctypes.c_void_p(address), size)


def write_at(path, offset, content):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), content, offset)


@pytest.mark.xfail(RELEASE < (6, 16), reason="YM5: munmap waits for no reply", strict=False)
@pytest.mark.parametrize("role", ["depot", "meta"])
def test_unmapping_waits_for_its_stores(cluster, role):
    paths, unmap_file = store_after_close(cluster)
    start_partition("mount0", list_ports(cluster, role))
    schedule_end_of_partitions(3)
    unmap_file()
    assert paths[1].read_bytes().count(b"old") == PAGE_COUNT // 2


@pytest.mark.parametrize("offset, expected_error, expected_content", [
    (0, "EIO", b"new\0\0\0"), (3, None, b"oldnew")], ids=["same_bytes", "same_page"])
def test_unmapping_after_lapse_of_lease(cluster, offset, expected_error, expected_content):
    paths, unmap_file = store_after_close(cluster)
    start_partition("mount0", list_ports(cluster, "meta"))
    time.sleep(LAPSE_SECONDS)
    unmap_file()
    write_at(paths[1], offset, b"new")
    time.sleep(1)  # For the RELEASE.
    end_partitions()
    assert capture_error(os.fsync, os.open(paths[0], os.O_WRONLY)) == expected_error
    content = paths[1].read_bytes()
    assert content.startswith(expected_content)
    # A conflict affects at most 4 dirty pages.
    assert content[8 * mmap.PAGESIZE:].count(b"old") == PAGE_COUNT // 2 - 4


@pytest.mark.xfail(reason="YM5: a revocation leaves munmap no page to wait for", strict=False)
def test_unmapping_after_change_by_other_mount(cluster):
    paths, unmap_file = store_after_close(cluster)
    start_partition("mount0", list_ports(cluster, "depot"))
    write_at(paths[1], 3, bytes(PAGE_COUNT * mmap.PAGESIZE - 3))
    schedule_end_of_partitions(3)
    unmap_file()
    check_rerun(paths)
