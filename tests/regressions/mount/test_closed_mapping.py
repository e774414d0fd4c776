"""A job maps a file, closes it, stores and unmaps it without msync, and runs again elsewhere."""

import ctypes
import mmap
import multiprocessing
import os
import signal
import time
from pathlib import Path

import pytest

from mount.test_killed_writer import check_rerun, create_cluster, create_partitionable_cluster
from mount.test_syncfs import RELEASE
from partitions import end_partitions, list_ports, schedule_end_of_partitions, start_partition
from preload import restart_with_library
from support import capture_error, create_file, libc, run_command, wait_until

PAGE_COUNT = 200
LAPSE_SECONDS = 3
MAP_FIXED = 0x10
MAP_32BIT = 0x40


def map_closed_file(cluster, unmap_range=libc.munmap, flags=mmap.MAP_SHARED):
    """Returns the file's paths, a function that stores b"old" in every second page, and one that
    unmaps the file. The pages are present, so the stores need no server."""
    create_partitionable_cluster(cluster)
    paths = [mount / "file" for mount in cluster.mounts]
    size = PAGE_COUNT * mmap.PAGESIZE
    with open(create_file(paths[0], bytes(size), 0), "r+b") as file:
        libc.mmap.restype = ctypes.c_void_p  # The module mmap would keep a descriptor.
        address = libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, flags, file.fileno(),
                            None)
    ctypes.string_at(address, size)

    def store_bytes():
        for offset in range(0, size, 2 * mmap.PAGESIZE):
            ctypes.memmove(address + offset, b"old", 3)

    return paths, store_bytes, lambda: unmap_range(ctypes.c_void_p(address), size)


def store_after_close(cluster):
    """Returns the file's paths, and a function that unmaps b"old" in every second page."""
    paths, store_bytes, unmap_file = map_closed_file(cluster)
    store_bytes()
    return paths, unmap_file


def write_at(path, offset, content):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), content, offset)


@pytest.mark.xfail(RELEASE < (6, 16), reason="YM5: munmap waits for no reply", strict=False)
@pytest.mark.parametrize("role", ["depot", "meta"])
def test_unmapping_waits_for_its_stores(cluster, role):
    check_unmapping(cluster, role, *map_closed_file(cluster))


@pytest.mark.xfail(RELEASE < (6, 16), reason="YM5: munmap waits for no reply", strict=False)
@pytest.mark.skipif(os.uname().machine != "x86_64", reason="needs the i386 system calls")
def test_32_bit_unmapping_waits_for_its_stores(cluster, tmp_path):
    run_command("cc", "-shared", "-fPIC", "-o", tmp_path / "munmap.so",
                Path(__file__).with_name("munmap_i386.c"))
    unmap_range = ctypes.CDLL(str(tmp_path / "munmap.so")).munmap_i386
    check_unmapping(cluster, "depot",
                    *map_closed_file(cluster, unmap_range, mmap.MAP_SHARED | MAP_32BIT))


@pytest.mark.xfail(RELEASE < (6, 16), reason="YM5: munmap waits for no reply", strict=False)
def test_replaced_mapping_waits_for_its_stores(cluster):
    def replace_range(address, size):
        libc.mmap(address, size, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_FIXED, -1, None)

    check_unmapping(cluster, "depot", *map_closed_file(cluster, replace_range))


def check_unmapping(cluster, role, paths, store_bytes, unmap_file):
    """No command runs between the stores and the unmapping: a lapse of the lease there would take
    the pages from the kernel, which is the open part of YM5."""
    start_partition("mount0", list_ports(cluster, role))
    schedule_end_of_partitions(3)
    store_bytes()
    unmap_file()
    assert paths[1].read_bytes().count(b"old") == PAGE_COUNT // 2


@pytest.mark.parametrize("offset, expected_content", [(3, b"oldnew"), (0, b"new")])
def test_unmapping_after_lapse_of_lease(cluster, offset, expected_content):
    paths, unmap_file = store_after_close(cluster)
    start_partition("mount0", list_ports(cluster, "meta"))
    time.sleep(LAPSE_SECONDS)
    unmap_file()
    with open(paths[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[offset:offset + 3] = b"new"
    end_partitions()
    os.fsync(os.open(paths[0], os.O_WRONLY))
    assert paths[1].read_bytes().startswith(expected_content)
    assert paths[1].read_bytes().count(b"old", mmap.PAGESIZE) == PAGE_COUNT // 2 - 1


def store_at(path, offset, content):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[offset:offset + len(content)] = content


def write_before_many_commits(path, offset, content):
    write_at(path, offset, content)
    descriptor = os.open(path, os.O_WRONLY | os.O_SYNC)
    for _ in range(4200):
        os.pwrite(descriptor, b"x", 100)


@pytest.mark.hard_timeout(600)
@pytest.mark.parametrize("write_content", [
    write_at, write_before_many_commits, pytest.param(store_at, marks=pytest.mark.xfail(
        reason="YM5: the kernel does not report a store that leaves a byte unchanged",
        strict=False))])
def test_later_write_of_old_value_replaces_unsaved_store(cluster, write_content):
    paths, unmap_file = store_after_close(cluster)
    start_partition("mount0", list_ports(cluster, "meta"))
    time.sleep(LAPSE_SECONDS)
    unmap_file()
    write_content(paths[1], 0, b"n\0w")
    end_partitions()
    os.fsync(os.open(paths[0], os.O_WRONLY))
    assert [path.read_bytes()[:3] for path in paths] == [b"n\0w"] * 2


def count_commits(cluster):
    return cluster.sum_metric('exnode_meta_request_seconds_count{.*operation="commit_write".*}',
                              role="meta")


def test_page_writes_without_pid_share_commits(cluster):
    """`mmap` writes each dirty page separately, and waits for each reply."""
    create_cluster(cluster)
    restart_with_library(cluster, Path(__file__).with_name("omit_page_write_pid.c"))
    page_count = 4096
    size = page_count * mmap.PAGESIZE
    descriptor = os.open(create_file(cluster.mounts[0] / "file", bytes(size), 0), os.O_RDWR)
    os.close(os.dup(descriptor))
    initial_count = count_commits(cluster)  # Its subprocess would flush the stores.
    mapping = mmap.mmap(descriptor, size)
    mapping[::mmap.PAGESIZE] = b"s" * page_count
    mmap.mmap(descriptor, size).flush()
    assert wait_until(lambda: count_commits(cluster) > initial_count, 10)
    assert count_commits(cluster) - initial_count < page_count // 8
    assert (cluster.mounts[1] / "file").read_bytes().count(b"s") == page_count


def test_unmapping_without_depots_does_not_block_other_mount(cluster):
    paths, unmap_file = store_after_close(cluster)
    start_partition("mount0", list_ports(cluster, "depot"))
    multiprocessing.Process(target=unmap_file, daemon=True).start()
    time.sleep(1)
    write_at(paths[1], 3, bytes(PAGE_COUNT * mmap.PAGESIZE - 3))
    end_partitions()
    # A blocked write would have returned only after the loss of the stores.
    assert capture_error(os.fsync, os.open(paths[0], os.O_WRONLY)) is None


def test_mount_stops_beside_stores(cluster):
    create_cluster(cluster)
    cluster.stop_processes("mount0")
    with open(cluster.get_config_path("mount0"), "a") as config_file:
        config_file.write("\nwrite_timeout = '120s'\n")
    cluster.start_process("mount0")

    def run_job(index):
        signal.signal(signal.SIGBUS, signal.SIG_DFL)
        descriptor = os.open(cluster.mounts[0] / str(index), os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, 8)
        while True:
            address = libc.mmap(None, 8, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, None)
            ctypes.memmove(address, os.urandom(8), 8)
            libc.munmap(ctypes.c_void_p(address), 8)
            time.sleep(0.001)

    libc.mmap.restype = ctypes.c_void_p
    for index in range(4):
        multiprocessing.Process(target=run_job, args=[index], daemon=True).start()
    time.sleep(1)
    os.kill(cluster.get_processes()["mount0"]["pid"], signal.SIGTERM)
    assert wait_until(lambda: not cluster.get_processes()["mount0"]["running"], 40)


def test_unmapping_after_change_by_other_mount(cluster):
    paths, unmap_file = store_after_close(cluster)
    start_partition("mount0", list_ports(cluster, "depot"))
    write_at(paths[1], 3, bytes(PAGE_COUNT * mmap.PAGESIZE - 3))
    schedule_end_of_partitions(3)
    unmap_file()
    check_rerun(paths)
