"""A mount stays coherent and bounded however many handles and lock waiters one user has."""

import errno
import fcntl
import mmap
import os
import re
import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.cluster import wait_until
from harness.kernel import READ_MAPPING_FLAGS
from support import needs_root, start_python

FILE_COUNT = 12_000
MAX_ACTIVE_FILE_COUNT = 4096
SHARD_SHIFT = 48


@pytest.fixture
def stack(cluster):
    """An ExitStack that closes before the cluster stops, under the highest descriptor limit."""
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    with ExitStack() as exit_stack:
        yield exit_stack
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@pytest.fixture
def descriptors(cluster, stack):
    """Descriptors of FILE_COUNT empty files of one shard on the first mount, most of them idle."""
    def create_file(index):
        descriptor = os.open(cluster.mounts[0] / f"files/{index}", os.O_RDWR | os.O_CREAT)
        stack.callback(os.close, descriptor)
        return descriptor

    (cluster.mounts[0] / "files").mkdir()
    with ThreadPoolExecutor(32) as executor:
        result = list(executor.map(create_file, range(FILE_COUNT)))
    wait_for_idle_files(cluster)
    return result


def wait_for_idle_files(cluster):
    def is_bounded():
        with open(cluster.mounts[0] / "active", "w"):
            time.sleep(0.3)
            active_count = cluster.sum_metric("exnode_mount_active_files", role="mount")
        return 0 < active_count <= MAX_ACTIVE_FILE_COUNT

    wait_until(is_bounded, 30, f"at most {MAX_ACTIVE_FILE_COUNT} files are active")


def read_mount_status(cluster, field):
    pid = cluster.list_processes(role="mount")[0]["pid"]
    return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


@pytest.mark.parametrize("fault", ["none", "failover", "paused mount"])
@pytest.mark.in_memory
def test_idle_files_follow_changes_by_another_mount(cluster, stack, descriptors, fault):
    """copy_file_range uses the kernel's size, and a mapping its pages, without a request."""
    def save_bytes(index, data):
        with open(cluster.mounts[1] / f"files/{index}", "r+b") as file:
            file.write(data)

    def is_current(index):
        return (os.copy_file_range(descriptors[index], target.fileno(), 100, 0, 0) == 7 and
                mappings[index][:] == b"new")

    target = stack.enter_context(open(cluster.mounts[0] / "target", "wb"))
    mappings = {}
    for index in range(0, FILE_COUNT // 2, 150):
        save_bytes(index, b"old")
        mappings[index] = stack.enter_context(
            mmap.mmap(descriptors[index], 3, READ_MAPPING_FLAGS, mmap.PROT_READ))
        assert mappings[index][:] == b"old"
    for index in range(FILE_COUNT):  # An excess of active files makes the mapped ones idle again.
        os.close(os.open(cluster.mounts[0] / f"files/{index}", os.O_RDONLY))
    wait_for_idle_files(cluster)

    if fault == "paused mount":
        pid = cluster.list_processes(role="mount")[0]["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            for index in mappings:
                save_bytes(index, b"new end")
        finally:
            os.kill(pid, signal.SIGCONT)
        wait_until(lambda: all(map(is_current, mappings)), 20, "the mount has caught up")
        return
    if fault == "failover":
        shard = os.fstat(descriptors[-1]).st_ino >> SHARD_SHIFT
        os.kill(cluster.find_leader(shard)["pid"], signal.SIGKILL)
    for index in mappings:
        save_bytes(index, b"new end")
        assert is_current(index), f"file {index} is outdated"


@pytest.mark.in_memory
def test_unlinked_files_remain_while_open_through_a_failover(cluster, descriptors):
    sample = descriptors[::500]
    for descriptor in sample:
        os.write(descriptor, b"%d" % descriptor)
        os.fsync(descriptor)
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(os.unlink, (cluster.mounts[1] / "files").iterdir()))
    shard = os.fstat(descriptors[0]).st_ino >> SHARD_SHIFT
    cluster.kill_processes([cluster.find_leader(shard)])
    (cluster.mounts[1] / "files").rmdir()
    time.sleep(2)  # The new leader collects the reports and deletes what nobody holds.
    assert {os.fstat(descriptor).st_nlink for descriptor in descriptors[::10]} == {0}
    for descriptor in sample:
        os.write(descriptor, b".")
        os.fsync(descriptor)
        assert os.pread(descriptor, 100, 0) == b"%d." % descriptor


def test_directory_handles_share_bounded_memory(cluster, stack):
    names = [f"{index:0250}" for index in range(700)]
    for name in names:
        os.mknod(cluster.mounts[0] / name)
    initial_kib = read_mount_status(cluster, "VmRSS")
    listings = []
    for index in range(3000):
        iterator = stack.enter_context(os.scandir(cluster.mounts[0]))
        first_names = [next(iterator).name for _ in range(140)]
        if index % 500 == 0:
            listings.append((first_names, iterator))
    with open(f"/proc/{cluster.list_processes(role='mount')[0]['pid']}/maps") as maps:
        # ThreadSanitizer keeps four bytes of shadow memory for each byte.
        max_growth_kib = (300 << 10) * (5 if "libtsan.so" in maps.read() else 1)
    assert read_mount_status(cluster, "VmRSS") - initial_kib < max_growth_kib
    for first_names, iterator in listings:
        assert sorted(first_names + [entry.name for entry in iterator]) == names


@needs_root
def test_lock_waiters_of_one_user_leave_capacity_and_their_threads_exit(cluster, stack):
    script = """if True:
        import fcntl, os, sys, threading
        def wait_for_lock():
            with open(sys.argv[1]) as file:
                try:
                    fcntl.flock(file, fcntl.LOCK_SH)
                    os.write(1, b"0\\n")
                except OSError as error:
                    os.write(1, b"%d\\n" % error.errno)
        os.setuid(int(sys.argv[2]))
        print()
        for _ in range(int(sys.argv[3])):
            threading.Thread(target=wait_for_lock).start()"""
    path = cluster.mounts[0] / "lock"
    path.touch(0o644)
    initial_thread_count = read_mount_status(cluster, "Threads")
    with open(cluster.mounts[1] / "lock") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        first_user = stack.enter_context(start_python(script, path, "2001", "2200"))
        assert int(first_user.stdout.readline()) == errno.ENOLCK
        second_user = stack.enter_context(start_python(script, path, "2002", "20"))
        time.sleep(1)
        assert read_mount_status(cluster, "Threads") > 2000
    assert second_user.stdout.read().split() == [b"0"] * 20
    assert first_user.stdout.read().split().count(b"0") >= 2048
    wait_until(lambda: read_mount_status(cluster, "Threads") < initial_thread_count + 20, 60,
               "the idle threads have exited")
