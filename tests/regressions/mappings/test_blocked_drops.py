"""Changes whose revocation meets a page that the other mount cannot drop yet."""

import ctypes
import mmap
import multiprocessing
import os
import random
import signal
import threading
import time

import pytest

import partitions
from small_cluster import suspend_mount
from support import (KIB, MIB, capture_error, libc, make_depot_option, measure_seconds, run_workers,
                     start_workers)


def create_shared_file(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2, lease_seconds=30)
    return [mount / "file" for mount in cluster.mounts]


def test_two_mounts_shorten_a_file_with_dirty_pages(cluster):
    """Calls the C library, since os.ftruncate repeats the call after EINTR."""
    paths = create_shared_file(cluster)
    paths[0].write_bytes(bytes(20000))
    barrier = multiprocessing.Barrier(2)

    def store_and_truncate(rank):
        descriptor = os.open(paths[rank], os.O_RDWR)
        mapping, results = mmap.mmap(descriptor, 0), []
        for step in range(1, 9):
            mapping[17000 + rank] = step
            barrier.wait(60)
            results.append(libc.ftruncate(descriptor, ctypes.c_long(20000 - 100 * step - rank)))
            barrier.wait(60)
        mapping.flush()
        return results

    assert run_workers(store_and_truncate, 2) == [[0] * 8] * 2
    assert list(paths[0].read_bytes()[17000:17002]) == [8, 8]


def test_page_fault_without_depots_does_not_hold_other_mounts(cluster):
    partitions.enter_network_namespace()
    paths = create_shared_file(cluster)
    partitions.restart_with_source_address(cluster, "mount0")
    paths[1].write_bytes(b"A" * 16 * MIB)
    mapping = mmap.mmap(os.open(paths[0], os.O_RDONLY), 0, prot=mmap.PROT_READ)
    partitions.start_partition("mount0", partitions.list_ports(cluster, "depot"))
    start_workers(lambda _: mapping[0], 1)
    time.sleep(0.5)
    os.write(os.open(paths[1], os.O_WRONLY | os.O_APPEND | os.O_SYNC), b"B")
    assert "cannot read inode" not in cluster.read_logs("mount0"), "the append outlasted the fault"


def list_sendfile_faults(cluster):
    """Returns "zeros" and the errors that sendfile gives while two mounts truncate and append."""
    paths = create_shared_file(cluster)
    paths[0].write_bytes(b"x")
    deadline = time.monotonic() + 10

    def list_faults(index):
        generator, faults = random.Random(index), set()
        descriptor = os.open(paths[index % 2], os.O_RDWR | os.O_APPEND)
        copy = os.memfd_create("copy")

        def copy_file():
            os.lseek(copy, 0, os.SEEK_SET)
            if 0 in os.pread(copy, os.sendfile(copy, descriptor, 0, 64 * KIB), 0):
                faults.add("zeros")

        while time.monotonic() < deadline:
            if index >= 2:
                faults.add(capture_error(copy_file))
            elif generator.random() < 0.3:
                os.ftruncate(descriptor, 0)
            else:
                os.write(descriptor, b"x" * generator.randrange(9000))
                os.fsync(descriptor)
        return faults - {None}

    return set.union(*run_workers(list_faults, 4))


@pytest.mark.scale
def test_sendfile_beside_truncations_from_two_mounts_succeeds(cluster):
    """Runs alone, because R18 still gives EIO if a truncation gets no CPU for 500 ms."""
    assert list_sendfile_faults(cluster) <= {"zeros"}


@pytest.mark.xfail(reason="R18: the return of an append raises the kernel's size", strict=False)
def test_sendfile_beside_truncations_from_two_mounts(cluster):
    assert not list_sendfile_faults(cluster)


def test_page_fault_after_own_append_waits_for_no_revocation(cluster):
    """The fault needs the append's commit, whose revocation a stopped mount leaves unanswered."""
    paths = create_shared_file(cluster)
    paths[0].write_bytes(b"old")
    descriptor = os.open(paths[0], os.O_RDWR | os.O_APPEND)
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    reader = os.open(paths[1], os.O_RDONLY)
    pid = cluster.get_processes()["mount1"]["pid"]
    for _ in range(5):
        os.pread(reader, 1, 0)
        time.sleep(1)  # For the renewal of that mount's lease.
        suspend_mount(pid)
        os.write(descriptor, b"new")
        fault_seconds = measure_seconds(mapping.__getitem__, 0)
        sync_seconds = measure_seconds(os.fsync, descriptor)
        os.kill(pid, signal.SIGCONT)
        if fault_seconds < sync_seconds and sync_seconds > 0.3:
            return
    pytest.fail(f"the fault waited in place of fsync: {fault_seconds=}, {sync_seconds=}")


def test_two_mounts_truncate_many_dirty_pages(cluster):
    paths = create_shared_file(cluster)
    paths[0].write_bytes(bytes(20 * MIB))
    barrier = multiprocessing.Barrier(2)

    def count_failures(rank):
        descriptor = os.open(paths[rank], os.O_RDWR)
        mapping, offset, failure_count = mmap.mmap(descriptor, 0), (8 * rank + 1) * MIB, 0
        for step in range(1, 41):
            os.ftruncate(descriptor, 20 * MIB)
            barrier.wait(60)
            mapping[offset:offset + 8 * MIB] = bytes([step]) * 8 * MIB
            barrier.wait(60)
            failure_count += libc.ftruncate(descriptor, ctypes.c_long(MIB - 100)) != 0
            barrier.wait(60)
        return failure_count

    assert run_workers(count_failures, 2) == [0, 0]


@pytest.mark.xfail(reason="S6: a drop passes at most 128 blocked notifications", strict=False)
def test_two_mounts_truncate_beside_stores(cluster):
    paths = create_shared_file(cluster)
    paths[0].write_bytes(bytes(20 * MIB))
    barrier, deadline = multiprocessing.Barrier(2), time.monotonic() + 12

    def store_pages(rank):
        mapping, source = mmap.mmap(descriptors[rank], 0), os.open("/dev/zero", os.O_RDONLY)
        while time.monotonic() < deadline:  # A read gives EFAULT where a store would raise SIGBUS.
            capture_error(os.readv, source, [memoryview(mapping)[(8 * rank + 1) * MIB:][:8 * MIB]])

    def count_failures(rank):
        failure_count = 0
        for _ in range(20):
            os.ftruncate(descriptors[rank], 20 * MIB)
            time.sleep(0.3)
            barrier.wait(60)
            failure_count += libc.ftruncate(descriptors[rank], ctypes.c_long(MIB - 100)) != 0
            barrier.wait(60)
        return failure_count

    descriptors = [os.open(path, os.O_RDWR) for path in paths]
    wait_for_stores = start_workers(store_pages, 2)
    time.sleep(0.5)
    assert run_workers(count_failures, 2) == [0, 0]
    wait_for_stores()


@pytest.mark.parametrize("has_spill_file", [True, pytest.param(False, marks=pytest.mark.xfail(
    reason="S5: the write-back must read the page's base from the depots", strict=False))])
def test_dirty_page_without_depots_does_not_hold_other_mounts(cluster, has_spill_file):
    if not has_spill_file:
        os.environ["TMPDIR"] = str(cluster.directory / "absent")
    partitions.enter_network_namespace()
    paths = create_shared_file(cluster)
    with open(cluster.get_config_path("mount0"), "a") as config_file:
        config_file.write("\nread_cache = '64MiB'\ndirty_limit = '32MiB'\n")
    partitions.restart_with_source_address(cluster, "mount0")
    paths[1].write_bytes(b"o" * 160 * MIB)
    mapping = mmap.mmap(os.open(paths[0], os.O_RDWR), 0)
    assert mapping.find(b"X") == -1
    partitions.start_partition("mount0", partitions.list_ports(cluster, "depot"))
    mapping[0] = 1
    timer = threading.Timer(6, partitions.end_partitions)
    timer.start()
    seconds = measure_seconds(os.pwrite, os.open(paths[1], os.O_WRONLY | os.O_SYNC), b"B", 100)
    timer.join()
    assert seconds < 5
