"""A job is killed with unsaved bytes on a mount that is cut off, and runs again on another."""

import fcntl
import mmap
import multiprocessing
import os
import signal
import threading
import time

import pytest

from partitions import (DEFAULT_LEASE_SECONDS, end_partitions, enter_network_namespace, list_ports,
                        restart_with_source_address, schedule_end_of_partitions, start_partition)
from small_cluster import suspend_processes
from support import capture_error, check_precondition, create_file, make_depot_option, wait_until


def create_cluster(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2,
                   lease_seconds=DEFAULT_LEASE_SECONDS)


def create_partitionable_cluster(cluster):
    enter_network_namespace()
    create_cluster(cluster)
    restart_with_source_address(cluster, "mount0")


def start_blocked_job(cluster, prepare=lambda paths: None, mode="r+b", role="meta"):
    """Returns a process that waits to save b"old", and the file's paths."""
    create_partitionable_cluster(cluster)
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


def test_write_of_dead_mount_does_not_replace_later_write(cluster):
    job, paths = start_blocked_job(cluster)
    cluster.kill_by_name("mount0")
    assert wait_until(lambda: not job.is_alive(), 30)
    check_rerun(paths)


@pytest.mark.parametrize("role", ["meta", "depot"])
@pytest.mark.parametrize("victim", ["caller", "mount"])
def test_terminated_job_exits_after_its_write(cluster, victim, role):
    job, paths = start_blocked_job(cluster, role=role)
    os.kill(job.pid if victim == "caller" else cluster.get_processes()["mount0"]["pid"],
            signal.SIGTERM)
    schedule_end_of_partitions(3)
    job.join()
    assert paths[1].read_bytes() == b"old"


def open_other_writer(paths):
    """Uses another process, since this one's children would close the handle and wait."""
    descriptor = os.open(paths[0], os.O_WRONLY)
    multiprocessing.Process(target=time.sleep, args=[100], daemon=True).start()
    os.close(descriptor)


def test_job_beside_other_writer_exits_after_its_write(cluster):
    job, paths = start_blocked_job(cluster, open_other_writer)
    job.kill()
    schedule_end_of_partitions(5)
    job.join()
    check_rerun(paths)


def pause_depots(cluster, seconds=2):
    for process in cluster.get_processes().values():
        if process["role"] == "depot":
            suspend_processes(process["pid"])
            threading.Timer(seconds, os.kill, [process["pid"], signal.SIGCONT]).start()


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

    pause_depots(cluster)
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
    assert truncate_after_kill(cluster, "parent") == (None, b"old\0")


@pytest.mark.parametrize("writers", ["child", "child-thread", "copy", "child-parent"])
def test_write_of_killed_child_does_not_follow_later_truncation(cluster, writers):
    assert truncate_after_kill(cluster, writers, size=0) == (None, b"")


def test_append_of_killed_job_is_kept_beside_other_append(cluster):
    job, paths = start_blocked_job(cluster, mode="ab")
    job.kill()
    time.sleep(1)
    with open(paths[1], "ab") as file:
        file.write(b"new")
    end_partitions()
    assert wait_until(lambda: paths[1].read_bytes() == b"onenewold", 30)


@pytest.mark.parametrize("writers", ["child", "threads", "mapping"])
def test_killed_opener_with_living_child(cluster, writers):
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

    pause_depots(cluster)
    launcher = multiprocessing.Process(target=run_launcher, daemon=True)
    launcher.start()
    check_precondition(has_written.wait(30), "the write did not return within 30 s")
    launcher.kill()
    launcher.join()
    for size in (1, 4):
        os.truncate(paths[1], size)
    error = capture_error(os.fsync, os.open(paths[0], os.O_WRONLY))
    assert (error, paths[1].read_bytes()) == (None, b"o\0\0\0")


def test_parent_writes_after_killed_child(cluster):
    create_cluster(cluster)
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)

    def run_child():
        os.write(descriptor, b"old record")
        os.kill(os.getpid(), signal.SIGKILL)

    pause_depots(cluster)
    child = multiprocessing.Process(target=run_child, daemon=True)
    child.start()
    child.join()
    os.truncate(cluster.mounts[1] / "file", 0)
    os.pwrite(descriptor, b"new", 0)
    os.fsync(descriptor)
    assert (cluster.mounts[1] / "file").read_bytes() == b"new"


@pytest.mark.parametrize("release", ["killed_unlock", "close"])
def test_lock_on_mapped_index_outlasts_unsaved_log(cluster, release):
    """As in SQLite's WAL mode, the next holder of the index's lock reads the unlocked log."""
    create_cluster(cluster)
    os.truncate(create_file(cluster.mounts[0] / "index", b"", 0), 1)
    has_written = multiprocessing.Event()

    def commit_record():
        index = os.open(cluster.mounts[0] / "index", os.O_RDWR)
        mapping = mmap.mmap(index, 1)
        fcntl.lockf(index, fcntl.LOCK_EX)
        log = os.open(cluster.mounts[0] / "log", os.O_WRONLY | os.O_CREAT)
        os.pwrite(log, b"record", mapping[0])
        has_written.set()
        if release == "close":
            os.close(index)
        else:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            fcntl.lockf(index, fcntl.LOCK_UN)
        time.sleep(20)

    pause_depots(cluster, 3)
    multiprocessing.Process(target=commit_record, daemon=True).start()
    check_precondition(has_written.wait(30), "the write did not return within 30 s")
    fcntl.lockf(os.open(cluster.mounts[1] / "index", os.O_RDWR), fcntl.LOCK_EX)
    assert (cluster.mounts[1] / "log").read_bytes() == b"record"
