"""Differences from a local file system that are still open."""

import fcntl
import multiprocessing
import os
import signal
import time

import pytest

from mount.test_syncfs import create_private_cluster
from small_cluster import suspend_mount, suspend_processes
from support import (KIB, USER_ID, capture_error, create_file,
                     make_depot_option, run_command)


@pytest.mark.xfail(reason="K16: the kernel sends no lock request for a directory", strict=True)
def test_directory_lock_excludes_other_mount(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    errors = [capture_error(fcntl.flock, os.open(mount, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
              for mount in cluster.mounts]
    assert errors != [None, None]


@pytest.mark.xfail(reason="K32: the kernel discards signals to an exiting process", strict=False)
def test_sigkill_ends_exit_that_waits_for_outage(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    meta_pids = [process["pid"] for process in cluster.get_processes().values()
                 if process["role"] == "meta"]

    def write_and_exit():
        os.write(os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT), b"record")
        suspend_processes(*meta_pids)

    process = multiprocessing.Process(target=write_and_exit)
    process.start()
    time.sleep(2)
    process.kill()
    time.sleep(3)
    has_exited = not process.is_alive()
    for pid in meta_pids:
        os.kill(pid, signal.SIGCONT)
    assert has_exited


@pytest.mark.xfail(reason="K50: fallocate reserves nothing", strict=False)
def test_write_into_allocated_range_succeeds(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    path = create_file(cluster.mounts[0] / "file", b"", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", KIB)
    time.sleep(2)
    descriptor = os.open(path, os.O_WRONLY)

    def write_and_sync():
        assert os.write(descriptor, bytes(64 * KIB)) == 64 * KIB
        os.fsync(descriptor)

    is_allocated = capture_error(os.posix_fallocate, descriptor, 0, 64 * KIB) is None
    assert not is_allocated or capture_error(write_and_sync) is None


@pytest.mark.parametrize("command", ["umount --lazy --no-canonicalize", pytest.param(
    "sync --file-system", marks=pytest.mark.xfail(
        reason="M8: a paused mount cannot say whether it has unsaved bytes", strict=False))])
def test_command_does_not_wait_for_paused_mount(cluster, command):
    create_private_cluster(cluster)
    pid = cluster.get_processes()["mount0"]["pid"]
    (cluster.mounts[0] / "file").write_bytes(b"record")
    time.sleep(2)
    suspend_mount(pid)
    result = run_command(*command.split(), cluster.mounts[0], timeout=8, check=False)
    os.kill(pid, signal.SIGCONT)
    assert result.returncode == 0
