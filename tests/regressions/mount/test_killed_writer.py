"""A job is killed with unsaved bytes on a mount that is cut off, and runs again on another."""

import contextlib
import ctypes
import mmap
import multiprocessing
import os
import signal
import threading
import time

import pytest

from mount.test_syncfs import needs_write_back
from partitions import (DEFAULT_LEASE_SECONDS, end_partitions, enter_network_namespace, list_ports,
                        restart_with_source_address, start_partition)
from support import (capture_error, check_precondition, create_file, libc, make_depot_option,
                     wait_until)


def create_cluster(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2,
                   lease_seconds=DEFAULT_LEASE_SECONDS)


def start_blocked_job(cluster, prepare=lambda paths: None, mode="r+b", role="meta"):
    """Returns a process that waits to save b"old", and the file's paths."""
    enter_network_namespace()
    create_cluster(cluster)
    restart_with_source_address(cluster, "mount0")
    paths = [mount / "file" for mount in cluster.mounts]
    ports = list_ports(cluster, role)
    paths[0].write_bytes(b"one")
    prepare(paths)
    is_writing = multiprocessing.Event()

    def run_job():
        with open(paths[0], mode, buffering=0) as file:
            start_partition("mount0", ports)
            is_writing.set()
            file.write(b"old")

    job = multiprocessing.Process(target=run_job, daemon=True)
    job.start()
    check_precondition(is_writing.wait(30), "the job did not open its file within 30 s")
    time.sleep(0.3)
    return job, paths


def check_rerun(paths):
    paths[1].write_bytes(b"new")
    end_partitions()
    assert not wait_until(lambda: paths[1].read_bytes() != b"new", 6)


@pytest.mark.parametrize("victim", ["caller", "mount"])
def test_write_of_dead_job_does_not_replace_later_write(cluster, victim):
    job, paths = start_blocked_job(cluster)
    job.kill() if victim == "caller" else cluster.kill_processes("mount0")
    assert wait_until(lambda: not job.is_alive(), 30)
    check_rerun(paths)


def open_other_writer(paths):
    """Uses another process, since this one's children would close the handle and wait."""
    descriptor = os.open(paths[0], os.O_WRONLY)
    multiprocessing.Process(target=time.sleep, args=[100], daemon=True).start()
    os.close(descriptor)


def test_job_beside_other_writer_exits_after_its_write(cluster):
    job, paths = start_blocked_job(cluster, open_other_writer)
    job.kill()
    threading.Timer(5, end_partitions).start()
    job.join()
    check_rerun(paths)


@contextlib.contextmanager
def pause_depots(cluster, timeout=60):
    """Resumes them at the end of the block, or after `timeout` seconds."""
    pids = [process["pid"] for process in cluster.list_processes().values()
            if process["role"] == "depot"]

    def send_signal(number):
        for pid in pids:
            os.kill(pid, number)

    send_signal(signal.SIGSTOP)
    timer = threading.Timer(timeout, send_signal, [signal.SIGCONT])
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        send_signal(signal.SIGCONT)


def run_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments)
    thread.start()
    thread.join()


def truncate_after_kill(cluster, writers, size=4):
    """Returns the error of fsync and the saved bytes, for a handle that a killed child shared."""
    create_cluster(cluster)
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    source = os.open(create_file(cluster.mounts[0] / "source", b"", 0), os.O_RDONLY)
    os.truncate(cluster.mounts[0] / "source", 3)  # Reading a hole needs no depot.
    has_written = multiprocessing.Event()

    def write_record():
        os.write(descriptor, b"old")

    def run_child():
        if "child" in writers:
            write_record()
        if "thread" in writers:
            run_thread(write_record)
        if "copy" in writers:
            os.copy_file_range(source, descriptor, 3, 0)
        has_written.set()
        time.sleep(100)

    # The exit of a child waits for the depots if its parent has written too.
    with pause_depots(cluster, timeout=3 if writers == "child-parent" else 60):
        child = multiprocessing.Process(target=run_child, daemon=True)
        child.start()
        if "parent" in writers:
            write_record()
        check_precondition(has_written.wait(30), "the write did not return within 30 s")
        child.kill()
        child.join()
        os.truncate(cluster.mounts[1] / "file", size)
    return capture_error(os.fsync, descriptor), (cluster.mounts[1] / "file").read_bytes()


@needs_write_back
def test_killed_child_does_not_lose_write_of_its_parent(cluster):
    assert truncate_after_kill(cluster, "parent") == (None, b"old\0")


@needs_write_back
@pytest.mark.parametrize("writers, expected_error", [
    ("child", "EIO"), ("thread", "EIO"), ("child-thread", "EIO"), ("copy", "EIO"),
    ("child-parent", None)])
def test_write_of_killed_child_does_not_follow_later_truncation(cluster, writers, expected_error):
    assert truncate_after_kill(cluster, writers, size=0) == (expected_error, b"")


@pytest.mark.xfail(reason="YM5: an exit does not wait for the release of a mapping", strict=False)
def test_store_after_close_does_not_replace_later_write(cluster):
    enter_network_namespace()
    create_cluster(cluster)
    restart_with_source_address(cluster, "mount0")
    paths = [mount / "file" for mount in cluster.mounts]
    with open(create_file(paths[0], b"one", 0), "r+b") as file:
        libc.mmap.restype = ctypes.c_void_p  # The module mmap would keep a descriptor.
        address = libc.mmap(None, 3, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), None)
    ctypes.memmove(address, b"old", 3)
    start_partition("mount0", list_ports(cluster, "depot"))
    threading.Timer(3, end_partitions).start()
    libc.munmap(ctypes.c_void_p(address), 3)
    check_rerun(paths)


def test_append_of_killed_job_is_kept_beside_other_append(cluster):
    job, paths = start_blocked_job(cluster, mode="ab")
    job.kill()
    time.sleep(1)
    with open(paths[1], "ab") as file:
        file.write(b"new")
    end_partitions()
    assert wait_until(lambda: paths[1].read_bytes() == b"onenewold", 30)


def test_loss_of_killed_job_does_not_fail_write_of_its_successor(cluster):
    job, paths = start_blocked_job(cluster, role="depot")
    job.kill()
    job.join()
    paths[1].write_bytes(b"new")
    threading.Timer(1, end_partitions).start()
    descriptor = os.open(paths[0], os.O_WRONLY)
    capture_error(os.fsync, descriptor)  # Reports the loss.
    assert os.write(descriptor, b"end") == 3


@needs_write_back
@pytest.mark.parametrize("writers, expected_error, expected_content", [
    ("child", None, b"old\0"), ("threads", "EIO", bytes(4)), ("threads-child", None, bytes(4)),
    ("mapping", None, bytes(4))])
def test_killed_opener_with_living_child(cluster, writers, expected_error, expected_content):
    create_cluster(cluster)
    paths = [mount / "file" for mount in cluster.mounts]
    os.truncate(create_file(paths[0], b"", 0), 3)
    has_written = multiprocessing.Event()

    def run_launcher():
        descriptor = os.open(paths[0], os.O_RDWR)
        for _ in range(2 if "threads" in writers else 0):
            run_thread(os.pwrite, descriptor, b"old", 0)
        if writers == "mapping":
            mapping = mmap.mmap(descriptor, 3)
            mapping[:] = b"old"
        if os.fork() == 0:
            if "child" in writers:
                os.write(descriptor, b"old")
            has_written.set()
        time.sleep(20)

    exit_waits = writers in ("threads-child", "mapping")
    with pause_depots(cluster, timeout=3 if exit_waits else 60):
        launcher = multiprocessing.Process(target=run_launcher, daemon=True)
        launcher.start()
        check_precondition(has_written.wait(30), "the write did not return within 30 s")
        launcher.kill()
        launcher.join()
        for size in (0, 4):
            os.truncate(paths[1], size)
    error = capture_error(os.fsync, os.open(paths[0], os.O_WRONLY))
    assert (error, paths[1].read_bytes()) == (expected_error, expected_content)


@needs_write_back
@pytest.mark.parametrize("syncs_first", [True, False])
def test_parent_writes_after_loss_of_killed_child(cluster, syncs_first):
    """Only the first fsync on the shared handle reports the loss."""
    create_cluster(cluster)
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDWR | os.O_CREAT)

    def run_child():
        os.write(descriptor, b"old record")
        os.kill(os.getpid(), signal.SIGKILL)

    with pause_depots(cluster):
        child = multiprocessing.Process(target=run_child, daemon=True)
        child.start()
        child.join()
        os.truncate(cluster.mounts[1] / "file", 1)
    assert wait_until(lambda: "cannot save" in cluster.read_logs("mount0"), 30)
    if not syncs_first:
        os.pwrite(descriptor, b"n", 0)
    assert capture_error(os.fsync, descriptor) == "EIO"
    os.pwrite(descriptor, b"new", 0)
    os.fsync(descriptor)
    assert (os.fstat(descriptor).st_size, os.pread(descriptor, 100, 0)) == (3, b"new")
    os.close(descriptor)
    assert (cluster.mounts[1] / "file").read_bytes() == b"new"
