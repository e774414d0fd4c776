"""Stores whose commit conflicts with another mount's changes to their page."""

import mmap
import multiprocessing
import os
import signal
import time

import pytest

from small_cluster import suspend_mount
from support import create_file, make_depot_option, run_workers

SYNC_COUNT = 100
TIMEOUT_SECONDS = 60


def create_shared_page(cluster, mount_count):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=mount_count)
    create_file(cluster.mounts[0] / "file", bytes(mmap.PAGESIZE), 0)
    return [mount / "file" for mount in cluster.mounts]


@pytest.mark.parametrize("mount_count", [2, 3])
def test_every_mount_saves_its_counter_in_a_contended_page(cluster, mount_count):
    paths = create_shared_page(cluster, mount_count)
    sync_counts = multiprocessing.RawArray("q", mount_count)
    deadline = time.monotonic() + TIMEOUT_SECONDS

    def increment_counter(index):
        mapping = mmap.mmap(os.open(paths[index], os.O_RDWR), 0)
        counters = memoryview(mapping).cast("Q")
        while min(sync_counts) < SYNC_COUNT and time.monotonic() < deadline:
            counters[index] += 1
            mapping.flush()
            sync_counts[index] += 1

    run_workers(increment_counter, mount_count)
    assert min(sync_counts) >= SYNC_COUNT
    assert list(memoryview(paths[0].read_bytes()).cast("Q")[:mount_count]) == list(sync_counts)


def test_store_on_paused_mount_replaces_earlier_write(cluster):
    paths = create_shared_page(cluster, 2)
    mapping = mmap.mmap(os.open(paths[0], os.O_RDWR), 0)
    mapping[:3] = b"one"
    mount_pid = cluster.get_processes()["mount0"]["pid"]
    with open(f"/proc/{mount_pid}/task/{mount_pid}/children") as children:
        pids = [*map(int, children.read().split()), mount_pid]  # The watchdog would drop the page.
    for pid in pids:
        suspend_mount(pid)
    try:
        os.pwrite(os.open(paths[1], os.O_WRONLY | os.O_SYNC), b"two", 0)
        mapping[:3] = b"six"
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    mapping.flush()
    assert paths[1].read_bytes()[:3] == b"six"
