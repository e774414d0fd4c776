"""Calls that are in progress while another mount truncates their file."""

import ctypes
import fcntl
import mmap
import os
import time
from pathlib import Path

from mappings.test_asynchronous_io import write_through_ring
from preload import restart_with_library
from support import (capture_error, check_precondition, libc, make_depot_option, start_workers,
                     wait_until)


def create_shared_file(cluster):
    """Returns one file's path on three mounts, and a file whose lock delays the calls of mount0."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=3)
    lock_path = cluster.directory / "delay.lock"
    lock_file = lock_path.open("wb")
    restart_with_library(cluster, Path(__file__).with_name("delay_requests.c"),
                         f"DELAY_LOCK_PATH={lock_path}")
    paths = [mount / "file" for mount in cluster.mounts]
    paths[1].write_bytes(b"o" * 10000)
    return paths, lock_file


def start_delayed_call(lock_file, call):
    fcntl.flock(lock_file, fcntl.LOCK_EX)
    wait_for_call = start_workers(lambda _: call(), 1)
    check_precondition(wait_until(lambda: os.fstat(lock_file.fileno()).st_size, 30, 0.005),
                       "mount0 did not delay the call")
    return wait_for_call


def test_mapping_has_own_append(cluster):
    paths, lock_file = create_shared_file(cluster)
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_APPEND)
    mapping = mmap.mmap(os.open(paths[0], os.O_RDONLY), 0, prot=mmap.PROT_READ)
    wait_for_append = start_delayed_call(lock_file, lambda: os.writev(descriptor, [b"A" * 300]))
    os.truncate(paths[1], 100)
    check_precondition(mapping[:1] == b"o", "the first load gave a wrong byte")
    fcntl.flock(lock_file, fcntl.LOCK_UN)
    wait_for_append()
    assert mapping[:400] == b"o" * 100 + b"A" * 300


def test_sendfile_returns_no_padding(cluster):
    """The end of this mount's truncation waits for the page that sendfile fills."""
    paths, lock_file = create_shared_file(cluster)
    descriptor, copy_descriptor = os.open(paths[0], os.O_RDWR), os.memfd_create("copy")
    wait_for_truncation = start_delayed_call(
        lock_file, lambda: libc.ftruncate(descriptor, ctypes.c_long(2000)))
    # This can wait for the delayed reply.
    wait_for_other_truncation = start_workers(lambda _: os.truncate(paths[1], 100), 1)
    check_precondition(wait_until(lambda: paths[2].stat().st_size == 100, 30), "no truncation")
    time.sleep(0.5)
    wait_for_copy = start_workers(
        lambda _: capture_error(os.sendfile, copy_descriptor, descriptor, 0, 4096), 1)
    time.sleep(1)
    fcntl.flock(lock_file, fcntl.LOCK_UN)
    wait_for_truncation()
    wait_for_other_truncation()
    outcome = wait_for_copy(), os.pread(copy_descriptor, 4096, 0)
    assert outcome in [(["EIO"], b""), ([None], b"o" * 100), ([None], b"o" * 2000)]


def test_write_that_returns_after_a_truncation_leaves_no_old_size(cluster):
    """The return of a write raises the kernel's size to its end, without a request."""
    paths, lock_file = create_shared_file(cluster)
    descriptor = os.open(paths[0], os.O_RDWR | os.O_SYNC)
    wait_for_write = start_delayed_call(lock_file, lambda: os.pwrite(descriptor, b"w" * 7, 10000))
    time.sleep(0.3)  # The periodic check confirms the size 10007.
    os.truncate(paths[1], 100)
    fcntl.flock(lock_file, fcntl.LOCK_UN)
    wait_for_write()
    time.sleep(1)
    assert write_through_ring(descriptor, b"AAAA", os.RWF_APPEND) == 4
    assert paths[2].read_bytes() == b"o" * 100 + b"AAAA"
