"""A write-back between the drop of a file's last page and the raise of the kernel's size."""

import ctypes
import fcntl
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from preload import restart_with_library
from support import check_precondition, libc, make_depot_option, start_workers, wait_until

MS_SYNC = 4
SYNC_FILE_RANGE_WRITE = 2
SYNC_FILE_RANGE_WRITE_AND_WAIT = 7


def restart_with_delayed_raises(cluster):
    """Returns two files, whose exclusive locks delay mount0's size raises and its page writes."""
    raise_lock, write_lock = (
        (cluster.directory / name).open("wb") for name in ("raise.lock", "write.lock"))
    restart_with_library(cluster, Path(__file__).with_name("delay_size_raise.c"),
                         f"RAISE_LOCK_PATH={raise_lock.name}", f"WRITE_LOCK_PATH={write_lock.name}")
    return raise_lock, write_lock


@pytest.mark.parametrize("observed_content", ["mapping", "saved_file"])
def test_write_back_before_size_raise_keeps_extension(cluster, observed_content):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    lock_file, _ = restart_with_delayed_raises(cluster)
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


@pytest.mark.parametrize("queues_write", [True, False], ids=["queued_write", "control"])
def test_write_back_that_is_sent_after_size_raise_keeps_extension(cluster, queues_write):
    """An `msync` makes the kernel queue the WRITE of a zeroed page until the size has risen."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    raise_lock, write_lock = restart_with_delayed_raises(cluster)
    paths = [mount / "file" for mount in cluster.mounts]
    last_page = 2 * mmap.PAGESIZE
    paths[1].write_bytes(b"o" * (last_page + 100))
    descriptor = os.open(paths[0], os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    check_precondition(mapping[last_page:] == b"o" * 100, "the first load gave wrong bytes")

    def store_and_start_write_back(offset):
        mapping[offset:offset + 1] = b"A"
        libc.sync_file_range(descriptor, ctypes.c_long(offset), ctypes.c_long(1),
                             SYNC_FILE_RANGE_WRITE)

    def wait_for_delay(lock_file):
        check_precondition(wait_until(lambda: os.fstat(lock_file.fileno()).st_size, 30, 0.005),
                           f"mount0 did not wait for {lock_file.name}")

    for lock_file in raise_lock, write_lock:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        lock_file.truncate(0)
    extender = os.open(paths[1], os.O_WRONLY | os.O_SYNC)
    wait_for_extension = start_workers(
        lambda _: os.pwrite(extender, b"E" * 100, last_page + 100), 1)
    wait_for_delay(raise_lock)
    with ThreadPoolExecutor() as executor:
        store_and_start_write_back(0)
        wait_for_delay(write_lock)
        if queues_write:
            executor.submit(libc.msync, ctypes.c_void_p(address + mmap.PAGESIZE),
                            ctypes.c_size_t(1), MS_SYNC)
            time.sleep(0.3)
        store_and_start_write_back(last_page)
        fcntl.flock(raise_lock, fcntl.LOCK_UN)
        time.sleep(0.3)
        fcntl.flock(write_lock, fcntl.LOCK_UN)
    wait_for_extension()
    mapping.flush()
    assert paths[1].read_bytes()[last_page:] == b"A" + b"o" * 99 + b"E" * 100
