"""A write-back between the drop of a file's last page and the raise of the kernel's size."""

import ctypes
import fcntl
import mmap
import os
from pathlib import Path

import pytest

from preload import restart_with_library
from support import check_precondition, libc, make_depot_option, start_workers, wait_until

SYNC_FILE_RANGE_WRITE_AND_WAIT = 7


def restart_with_delayed_raises(cluster):
    """Returns a file whose exclusive lock delays the size raises of mount0."""
    lock_path = cluster.directory / "raise.lock"
    lock_file = lock_path.open("wb")
    restart_with_library(cluster, Path(__file__).with_name("delay_size_raise.c"),
                         f"RAISE_LOCK_PATH={lock_path}")
    return lock_file


@pytest.mark.parametrize("observed_content", ["mapping", "saved_file"])
def test_write_back_before_size_raise_keeps_extension(cluster, observed_content):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    lock_file = restart_with_delayed_raises(cluster)
    paths = [mount / "file" for mount in cluster.mounts]
    paths[1].write_bytes(b"o" * 200)
    descriptor = os.open(paths[0], os.O_RDWR)
    mapping = mmap.mmap(descriptor, 200)  # A later mmap would drop the page.
    os.ftruncate(descriptor, 100)
    check_precondition(mapping[:1] == b"o", "the first load gave a wrong byte")
    fcntl.flock(lock_file, fcntl.LOCK_EX)
    lock_file.truncate(0)
    wait_for_extension = start_workers(
        lambda _: os.pwrite(os.open(paths[1], os.O_WRONLY | os.O_SYNC), b"E" * 100, 100), 1)
    check_precondition(wait_until(lambda: os.fstat(lock_file.fileno()).st_size, 30, 0.005),
                       "mount0 did not raise the size")
    mapping[:1] = b"A"
    libc.sync_file_range(descriptor, ctypes.c_long(0), ctypes.c_long(0),
                         SYNC_FILE_RANGE_WRITE_AND_WAIT)
    fcntl.flock(lock_file, fcntl.LOCK_UN)
    wait_for_extension()
    mapping[1:2] = b"B"
    if observed_content == "saved_file":
        mapping.flush()
    content = mapping[:] if observed_content == "mapping" else paths[1].read_bytes()
    assert content == b"AB" + b"o" * 98 + b"E" * 100
