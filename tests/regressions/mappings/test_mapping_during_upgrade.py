"""Mappings while a metadata node that is down keeps an upgraded cluster at format version 2."""

import faulthandler
import mmap
import multiprocessing
import os
import time

import pytest

from harness.cluster import get_released_program
from support import MIB, make_depot_option, start_workers, wait_until

pytestmark = pytest.mark.upgrade

PAGE_SIZE = mmap.PAGESIZE


def create_file_at_version_2(cluster):
    """Returns the paths of one file on two upgraded mounts."""
    binary, cluster.binary = cluster.binary, get_released_program(2)
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    cluster.stop()
    cluster.binary = binary
    for name in cluster.get_processes():
        if name != "meta2":
            cluster.start_process(name)
    (cluster.mounts[0] / "file").write_bytes(bytes(MIB))
    return [mount / "file" for mount in cluster.mounts]


def wait_for_blocked_fault(cluster):
    return wait_until(lambda: "upgrade every metadata node" in cluster.read_logs("mount0"), 20)


def raise_format_version(cluster):
    cluster.start_process("meta2")


def store_counters(path):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), MIB)
    mapping[:] = b"\1\0\0\0\0\0\0\0" * (MIB // 8)
    mapping.flush()


def test_counters_take_few_extents(cluster):
    path = create_file_at_version_2(cluster)[0]

    def count_extents(_):
        store_counters(path)
        return len(cluster.query_json("show", "file")["extents"])

    collect_counts = start_workers(count_extents, 1)
    assert wait_for_blocked_fault(cluster)
    raise_format_version(cluster)
    assert collect_counts()[0] <= 3 * MIB // PAGE_SIZE
    assert (cluster.mounts[1] / "file").read_bytes().count(1) == MIB // 8


def test_blocked_fault_holds_neither_other_mounts_nor_a_stop(cluster):
    paths = create_file_at_version_2(cluster)
    faulthandler.disable()  # The stop ends the worker with SIGBUS.
    start_workers(lambda _: store_counters(paths[0]), 1)
    assert wait_for_blocked_fault(cluster)
    descriptor = os.open(paths[1], os.O_WRONLY | os.O_SYNC)
    os.write(descriptor, b"new")
    assert mmap.mmap(os.open(paths[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)[:3] == b"new"
    assert os.pread(os.open(paths[0], os.O_RDONLY), 3, 0) == b"new"
    cluster.stop_processes("mount0")


def test_concurrent_commit_does_not_undo_a_truncation(cluster):
    descriptors = [os.open(path, os.O_RDWR) for path in create_file_at_version_2(cluster)]
    barrier = multiprocessing.Barrier(2)

    def list_sizes(rank):
        mapping, sizes = mmap.mmap(descriptors[rank], PAGE_SIZE), []
        for step in range(1, 100):
            if rank == 0:
                os.ftruncate(descriptors[0], PAGE_SIZE)
                mapping[0] = step
                os.pread(descriptors[0], 1, 0)  # Writes the page back.
            barrier.wait(120)
            time.sleep(rank * step / 50_000)
            os.ftruncate(descriptors[1], 0) if rank else os.fsync(descriptors[0])
            barrier.wait(60)
            sizes.append(os.fstat(descriptors[rank]).st_size)
            barrier.wait(60)
        return sizes

    collect_sizes = start_workers(list_sizes, 2)
    assert wait_for_blocked_fault(cluster)
    raise_format_version(cluster)
    assert not any(collect_sizes()[1])


def test_interleaved_elements_are_saved(cluster):
    descriptors = [os.open(path, os.O_RDWR) for path in create_file_at_version_2(cluster)]
    size, round_count, barrier = 65536, 5, multiprocessing.Barrier(2)

    def store_elements(rank):
        mapping = mmap.mmap(descriptors[rank], round_count * size)
        for offset in range(0, len(mapping), size):
            mapping[offset + 4 * rank:offset + size:8] = b"S" * (size // 8)
            barrier.wait(60)
            mapping.flush()

    wait_for_stores = start_workers(store_elements, 2)
    assert wait_for_blocked_fault(cluster)
    raise_format_version(cluster)
    wait_for_stores()
    assert os.pread(descriptors[0], round_count * size, 0) == b"S\0\0\0" * (round_count * size // 4)


@pytest.mark.parametrize("has_cached_page", [False, True])
def test_no_store_precedes_the_upgrade(cluster, has_cached_page):
    """The other tests rely on this, since their stores follow the upgrade."""
    paths = create_file_at_version_2(cluster)
    reader = os.open(paths[0], os.O_RDONLY)
    if has_cached_page:
        os.sendfile(os.memfd_create("copy"), reader, 0, MIB)
    has_stored = multiprocessing.Event()

    def store_before_truncation(_):
        descriptor = os.open(paths[0], os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0)
        mapping[-1] = 1
        has_stored.set()
        os.pread(descriptor, 1, MIB - 1)  # Writes the page back.
        os.truncate(paths[1], 0)
        os.fsync(descriptor)

    wait_for_store = start_workers(store_before_truncation, 1)
    assert wait_for_blocked_fault(cluster) and not has_stored.wait(1)
    raise_format_version(cluster)
    wait_for_store()
    assert paths[1].stat().st_size == 0
