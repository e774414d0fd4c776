"""More calls wait for a depot than the mount has threads for one owner."""

import contextlib
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from small_cluster import suspend_processes
from support import (MIB, capture_error, check_precondition, make_content, make_depot_option,
                     open_new_files, set_descriptor_limit, wait_until)

PID_MAX = int(Path("/proc/sys/kernel/pid_max").read_text())

parametrize_limit = pytest.mark.parametrize("waiter_limit", [256, pytest.param(
    6144, marks=pytest.mark.skipif(PID_MAX < 100_000, reason=f"takes 9,000 threads; {PID_MAX=}"))])


def save_files_during_outage(cluster, waiter_limit, save_file):
    """Returns the errno names of concurrent calls of `save_file(descriptor)`."""
    call_count = waiter_limit * 4500 // 6144  # One owner's share of 6,144 is 4,032.
    cluster.create("--no-throttle", make_depot_option(ssd=3), mount_count=2)
    cluster.add_setting(["mount0"], f"write_timeout = '180s'\nwrite_waiter_limit = {waiter_limit}")
    set_descriptor_limit(8192)
    # A child process would wait in its close of each inherited descriptor.
    depot_pid = cluster.get_processes()["ssd-0"]["pid"]
    descriptors = open_new_files(cluster.mounts[0], call_count)
    check_precondition(len(descriptors) == call_count, f"opened {len(descriptors)} files")
    errors = set()
    threads = [threading.Thread(target=lambda value: errors.add(capture_error(save_file, value)),
                                args=(descriptor,), daemon=True) for descriptor in descriptors]
    suspend_processes(depot_pid)
    try:
        for thread in threads:
            thread.start()
        wait_until(lambda: "EAGAIN" in errors, 3)
    finally:
        os.kill(depot_pid, signal.SIGCONT)
    for thread in threads:
        thread.join()
    return errors


@parametrize_limit
def test_many_flushes_wait_for_a_short_outage(cluster, waiter_limit):
    """No fsync or close gives EAGAIN, and each saves its byte."""
    def save_file(descriptor):
        os.write(descriptor, b"x")
        (os.fsync if descriptor % 2 else os.close)(descriptor)

    assert save_files_during_outage(cluster, waiter_limit, save_file) == {None}
    assert {path.stat().st_size for path in cluster.mounts[1].iterdir()} == {1}


@parametrize_limit
def test_many_synchronous_writes_wait_for_a_short_outage(cluster, waiter_limit):
    def save_file(descriptor):
        os.pwritev(descriptor, [b"x"], 0, os.RWF_DSYNC)

    assert save_files_during_outage(cluster, waiter_limit, save_file) == {None}
    assert {path.read_bytes() for path in cluster.mounts[1].iterdir()} == {b"x"}


def create_small_cluster(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=3), mount_count=2)
    cluster.add_setting(
        ["mount0"], "write_timeout = '180s'\nwrite_waiter_limit = 64\ndirty_limit = '32MiB'")


def open_synchronous_file(path, flags=0):
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC | flags)


@contextlib.contextmanager
def exhaust_waiter_limit(cluster, depot_pid):
    """Pauses a depot under 64 synchronous writes. Yields an executor for further calls."""
    descriptors = [open_synchronous_file(cluster.mounts[0] / f"filler{index}")
                   for index in range(64)]
    with ThreadPoolExecutor(128) as executor:
        suspend_processes(depot_pid)
        try:
            byte_counts = executor.map(lambda descriptor: os.write(descriptor, b"x"), descriptors)
            time.sleep(1)
            yield executor
            time.sleep(2)
        finally:
            os.kill(depot_pid, signal.SIGCONT)
    assert set(byte_counts) == {1}


def get_depot_pid(cluster):
    return cluster.get_processes()["ssd-0"]["pid"]


def test_deferred_appends_and_copies_take_effect_once(cluster):
    create_small_cluster(cluster)
    mount, other_mount = cluster.mounts
    content = os.urandom(3 * MIB)
    (mount / "source").write_bytes(content)
    source = os.open(mount / "source", os.O_RDONLY)
    appended = open_synchronous_file(mount / "appended", os.O_APPEND)
    flagged, copied = (open_synchronous_file(mount / name) for name in ("flagged", "copied"))
    with exhaust_waiter_limit(cluster, get_depot_pid(cluster)) as executor:
        futures = [executor.submit(os.write, appended, content),
                   executor.submit(os.pwritev, flagged, [content], 7, os.RWF_APPEND),
                   executor.submit(os.copy_file_range, source, copied, len(content))]
    assert [future.result() for future in futures] == [len(content)] * 3
    os.write(appended, b"end")
    assert (other_mount / "appended").read_bytes() == content + b"end"
    assert {(other_mount / name).read_bytes() for name in ("flagged", "copied")} == {content}


def test_killed_deferred_write_has_no_effect(cluster):
    create_small_cluster(cluster)
    path = cluster.mounts[0] / "file"
    with subprocess.Popen(["sh", "-c", "read _; exec dd if=/dev/zero count=1 oflag=dsync of=$0",
                           path], stdin=subprocess.PIPE) as process:
        with exhaust_waiter_limit(cluster, get_depot_pid(cluster)):
            time.sleep(2)
            process.stdin.close()
            time.sleep(2)
            process.kill()
            assert process.wait(20) == -signal.SIGKILL
    os.write(open_synchronous_file(path, os.O_APPEND), b"later")
    assert (cluster.mounts[1] / "file").read_bytes() == b"later"


def test_deferred_writes_exceed_dirty_limit(cluster):
    create_small_cluster(cluster)
    descriptors = [open_synchronous_file(cluster.mounts[0] / str(index)) for index in range(48)]
    with exhaust_waiter_limit(cluster, get_depot_pid(cluster)) as executor:
        errors = executor.map(lambda index: capture_error(
            os.write, descriptors[index], make_content(index, MIB - index)), range(48))
    assert set(errors) == {None}
    for index in range(48):
        assert (cluster.mounts[1] / str(index)).read_bytes() == make_content(index, MIB - index)
