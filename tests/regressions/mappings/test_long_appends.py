"""Appends that the kernel splits into several requests."""

import ctypes
import mmap
import multiprocessing
import os
import re
import signal
import time
from contextlib import contextmanager

import pytest

from harness.history.async_queues import get_queue
from harness.history.system_calls import read_with_sendfile
from support import MIB, capture_error, libc, make_depot_option, start_workers, wait_until

APPEND_FLAGS = os.O_RDWR | os.O_APPEND


def create_log(cluster):
    """Returns the file's path on each of two mounts."""
    cluster.create("--no-throttle", make_depot_option(4), mount_count=2)
    (cluster.mounts[0] / "log").touch()
    return [mount / "log" for mount in cluster.mounts]


@contextmanager
def append_dots(path):
    stop = multiprocessing.Event()

    def append_until_stopped(_):
        descriptor = os.open(path, APPEND_FLAGS | os.O_SYNC)
        while not stop.is_set():
            os.write(descriptor, b".")

    collect_results = start_workers(append_until_stopped, 1)
    wait_until(lambda: path.stat().st_size, 30)
    yield
    stop.set()
    collect_results()


def list_record_sizes(path):
    return [len(record) for record in re.findall(rb"<R*>", path.read_bytes())]


def make_record(size):
    return b"<" + b"R" * (size - 2) + b">"


def test_blocking_append_after_aio_append_is_atomic(cluster):
    """PR5: the blocking append starts at the offset where the asynchronous one has ended."""
    paths = create_log(cluster)
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_APPEND)
    record = make_record(2 * MIB)
    with append_dots(paths[1]):
        for _ in range(20):
            assert get_queue("aio").write_bytes(descriptor, make_record(300), 0) == 300
            assert os.pwritev(descriptor, [record], 0, os.RWF_SYNC) == len(record)
    assert list_record_sizes(paths[1]) == [300, 2 * MIB] * 20


@pytest.mark.parametrize("interface", ["blocking", "aio", "io_uring"])
@pytest.mark.parametrize("flags", [0, os.O_SYNC], ids=["buffered", "synchronous"])
def test_long_append_is_atomic_beside_local_reads_of_the_end(cluster, interface, flags):
    """Such a read or page fill commits the mount's earlier appends."""
    paths = create_log(cluster)
    descriptor = os.open(paths[0], APPEND_FLAGS | flags)
    write = os.pwrite if interface == "blocking" else get_queue(interface).write_bytes
    stop = multiprocessing.Event()

    def read_until_stopped(index):
        reader = os.open(paths[0], os.O_RDONLY)
        while not stop.is_set():
            (os.pread, read_with_sendfile)[index](reader, 100, os.lseek(reader, -1, os.SEEK_END))

    sizes = [2 * MIB, 12 * MIB, MIB + 1, 5 * MIB, 16 * MIB]
    with append_dots(paths[1]):
        collect_results = start_workers(read_until_stopped, 2)
        counts = [write(descriptor, make_record(size), 0) for size in sizes]
        stop.set()
        collect_results()
    os.fsync(descriptor)
    assert counts == list_record_sizes(paths[1]) == sizes


def make_partly_readable_buffer():
    """An append of the result returns 2 MiB."""
    memory = mmap.mmap(-1, 3 * MIB)
    memory[:2 * MIB] = make_record(2 * MIB)
    libc.mprotect(ctypes.byref(ctypes.c_char.from_buffer(memory, 2 * MIB)), MIB, 0)
    return memory


@pytest.mark.parametrize("flags", [0, os.O_SYNC], ids=["buffered", "synchronous"])
def test_short_append_is_visible_to_the_next_call(cluster, flags):
    paths = create_log(cluster)
    descriptor, memory = os.open(paths[0], APPEND_FLAGS | flags), make_partly_readable_buffer()
    checks = {
        "fstat": lambda: os.fstat(descriptor).st_size == size,
        "pread": lambda: os.pread(descriptor, 9, size - 2) == b"R>",
        "sendfile": lambda: read_with_sendfile(descriptor, 9, size - 2) == b"R>",
        "equal append": lambda: True,
        "fsync": lambda: os.fsync(descriptor) or paths[1].stat().st_size == size,
        "syncfs": lambda: libc.syncfs(descriptor) == 0 and paths[1].stat().st_size == size,
        "write-back": lambda: wait_until(lambda: paths[1].stat().st_size == size, 30)}
    for count, (name, check) in enumerate(checks.items(), 1):
        assert os.write(descriptor, memory) == 2 * MIB
        size = count * 2 * MIB
        assert check(), name
    assert list_record_sizes(paths[1]) == [2 * MIB] * len(checks)


def test_short_append_before_execve_is_saved(cluster):
    paths, memory = create_log(cluster), make_partly_readable_buffer()
    if (pid := os.fork()) == 0:
        os.write(os.open(paths[0], APPEND_FLAGS), memory)
        os.execv("/bin/true", ["true"])
    os.waitpid(pid, 0)
    assert list_record_sizes(paths[1]) == [2 * MIB]


def test_killed_appender_leaves_no_partial_record(cluster):
    paths = create_log(cluster)
    descriptor, record = os.open(paths[0], APPEND_FLAGS), make_record(4 * MIB)
    for index in range(10):
        if (pid := os.fork()) == 0:
            while not capture_error(os.write, descriptor, record):
                pass
            os._exit(1)
        time.sleep(0.01 + 0.002 * index)
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        os.write(descriptor, b"end")
        os.fsync(descriptor)
        assert paths[1].read_bytes().replace(record, b"")[:9] == b"end", f"{index=}"
        assert os.fstat(descriptor).st_size == paths[1].stat().st_size
        os.ftruncate(descriptor, 0)


def test_synchronous_append_that_cannot_be_saved_returns_no_count(cluster):
    """The kernel would return the parts that the mount had acknowledged before it died."""
    path = create_log(cluster)[0]
    processes = cluster.get_processes()
    cluster.kill_by_name(*(name for name in processes if processes[name]["role"] == "depot"))
    collect_results = start_workers(lambda _: capture_error(
        os.write, os.open(path, APPEND_FLAGS | os.O_SYNC), make_record(3 * MIB)), 1)
    wait_until(lambda: "retrying a write" in cluster.read_logs("mount0"), 5)
    cluster.kill_by_name("mount0")
    assert collect_results() in (["ECONNABORTED"], ["ENOTCONN"])
