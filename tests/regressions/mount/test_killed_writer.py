"""A job is killed with unsaved bytes on a mount that is cut off, and runs again on another."""

import ctypes
import mmap
import multiprocessing
import os
import signal
import threading
import time

import pytest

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


def pause_depots(cluster, seconds):
    for process in cluster.list_processes().values():
        if process["role"] == "depot":
            os.kill(process["pid"], signal.SIGSTOP)
            threading.Timer(seconds, os.kill, [process["pid"], signal.SIGCONT]).start()


def truncate_after_kill(cluster, writers, size=4):
    """Returns the error of fsync and the saved bytes, for a handle that a killed child shared."""
    create_cluster(cluster)
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    has_written = multiprocessing.Event()

    def write_record():
        os.write(descriptor, b"old")

    def run_child():
        if "child" in writers:
            write_record()
        if "thread" in writers:
            thread = threading.Thread(target=write_record)
            thread.start()
            thread.join()
        has_written.set()
        time.sleep(100)

    pause_depots(cluster, 2)
    child = multiprocessing.Process(target=run_child, daemon=True)
    child.start()
    if "parent" in writers:
        write_record()
    check_precondition(has_written.wait(30), "the write did not return within 30 s")
    child.kill()
    child.join()
    os.truncate(cluster.mounts[1] / "file", size)
    return capture_error(os.fsync, descriptor), (cluster.mounts[1] / "file").read_bytes()


def test_killed_child_does_not_lose_write_of_its_parent(cluster):
    assert truncate_after_kill(cluster, ["parent"]) == (None, b"old\0")


@pytest.mark.parametrize("writers", [["child"], ["child", "parent"], ["thread"]], ids="-".join)
def test_write_of_killed_child_does_not_follow_later_truncation(cluster, writers):
    assert truncate_after_kill(cluster, writers, size=0)[1] == b""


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


@pytest.mark.parametrize("thread_count, expected_content", [
    (0, b"old\0"), pytest.param(2, bytes(4), marks=pytest.mark.xfail(
        reason="QE2: the writes of several threads are kept until the release", strict=False))],
    ids=["child_writes", "threads_write"])
def test_killed_opener_with_living_child(cluster, thread_count, expected_content):
    create_cluster(cluster)
    has_written = multiprocessing.Event()

    def run_launcher():
        descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
        for _ in range(thread_count):
            thread = threading.Thread(target=os.pwrite, args=(descriptor, b"old", 0))
            thread.start()
            thread.join()
        if os.fork() == 0:
            if thread_count == 0:
                os.write(descriptor, b"old")
            has_written.set()
        time.sleep(20)

    pause_depots(cluster, 2)
    launcher = multiprocessing.Process(target=run_launcher, daemon=True)
    launcher.start()
    check_precondition(has_written.wait(30), "the write did not return within 30 s")
    launcher.kill()
    launcher.join()
    os.truncate(cluster.mounts[1] / "file", 4)
    capture_error(os.fsync, os.open(cluster.mounts[0] / "file", os.O_WRONLY))
    assert (cluster.mounts[1] / "file").read_bytes() == expected_content


@pytest.mark.xfail(reason="QG3: a lost write fails every open handle for good", strict=False)
def test_parent_writes_after_loss_of_killed_child(cluster):
    create_cluster(cluster)
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)

    def run_child():
        os.write(descriptor, b"old")
        os.kill(os.getpid(), signal.SIGKILL)

    pause_depots(cluster, 2)
    child = multiprocessing.Process(target=run_child, daemon=True)
    child.start()
    child.join()
    os.truncate(cluster.mounts[1] / "file", 0)
    capture_error(os.fsync, descriptor)  # Reports the loss.
    assert capture_error(os.write, descriptor, b"new") is None
