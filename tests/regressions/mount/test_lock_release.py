"""The release of locks, and its result."""

import fcntl
import multiprocessing
import os
import signal
import threading
import time

import pytest

from mount.test_syncfs import needs_write_back
from small_cluster import suspend_processes
from support import (USER_ID, capture_error, check_precondition, create_file, make_depot_option,
                     wait_until)

FILE_COUNT = 50


def lock_and_unlock(path):
    """Takes and releases an fcntl lock, while other threads close descriptors of `path`."""
    descriptor, other_descriptor = os.open(path, os.O_RDWR), os.open(path, os.O_RDONLY)
    is_locked = threading.Event()

    def close_descriptors():
        while not is_locked.is_set():
            os.close(os.dup(other_descriptor))

    threads = [threading.Thread(target=close_descriptors) for _ in range(2)]
    for thread in threads:
        thread.start()
    time.sleep(0.002)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    is_locked.set()
    for thread in threads:
        thread.join()
    fcntl.lockf(descriptor, fcntl.LOCK_UN)
    os.close(descriptor)
    os.close(other_descriptor)


def is_locked(path):
    with open(path, "r+b") as file:
        return capture_error(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB) is not None


def test_lock_ends_with_process(cluster):
    """No fcntl lock remains after its owner has unlocked it, closed the file and exited."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    names = [f"file{index}" for index in range(FILE_COUNT)]
    for name in names:
        (cluster.mounts[0] / name).touch()
    if (pid := os.fork()) == 0:
        exit_code = 1
        try:
            for name in names:
                # A run of lock calls gives mount 1 the delegation, which mount 0 must recall.
                with open(cluster.mounts[1] / name, "r+b") as file:
                    for operation in [fcntl.LOCK_EX, fcntl.LOCK_UN] * 6:
                        fcntl.lockf(file, operation)
                lock_and_unlock(cluster.mounts[0] / name)
            exit_code = 0
        finally:
            os._exit(exit_code)
    check_precondition(os.waitpid(pid, 0)[1] == 0, "the locking process failed")
    locked_count = sum(is_locked(cluster.mounts[1] / name) for name in names)
    assert locked_count == 0, f"{locked_count} of {FILE_COUNT} files are still locked"


@pytest.mark.parametrize("is_saved", [True, False])
def test_lock_ends_with_process_killed_during_outage(cluster, is_saved):
    """The holder exits once its bytes are saved, and its lock ends after the outage."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2, lease_seconds=120)
    paths = [mount / "file" for mount in cluster.mounts]
    meta_pids = [process["pid"] for process in cluster.get_processes().values()
                 if process["role"] == "meta"]
    descriptor = os.open(paths[0], os.O_RDWR | os.O_CREAT)
    is_ready = multiprocessing.Event()

    def hold_lock():
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b"record")
        if is_saved:
            os.fsync(descriptor)
        is_ready.set()
        signal.pause()

    holder = multiprocessing.Process(target=hold_lock, daemon=True)
    holder.start()
    check_precondition(is_ready.wait(60), "the holder did not lock the file within 60 s")
    suspend_processes(*meta_pids)
    holder.terminate()
    time.sleep(3)
    assert not is_saved or wait_until(lambda: not holder.is_alive(), 30)
    for pid in meta_pids:
        os.kill(pid, signal.SIGCONT)
    holder.join(30)
    assert holder.exitcode == -signal.SIGTERM
    assert paths[1].read_bytes() == b"record"
    assert wait_until(lambda: not is_locked(paths[1]), 30)


@needs_write_back
@pytest.mark.parametrize("release", ["close_other", "unlock", "close_own"])
def test_release_through_read_only_descriptor_reports_lost_write(cluster, release):
    """A call that releases a lock fails if the bytes written under that lock are not saved."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    path = create_file(cluster.mounts[0] / "file", bytes(100), USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", 100)
    time.sleep(2)
    writer, reader = os.open(path, os.O_RDWR), os.open(path, os.O_RDONLY)
    set_lock = fcntl.lockf if release == "close_other" else fcntl.flock
    set_lock(writer if release == "close_other" else reader, fcntl.LOCK_EX)
    os.pwrite(writer, b"lost", 100)
    if release == "unlock":
        check_precondition(wait_until(lambda: "cannot save" in cluster.read_logs("mount0"), 30),
                           "the write past the quota was not refused within 30 s")
        error = capture_error(set_lock, reader, fcntl.LOCK_UN)
    else:
        error = capture_error(os.close, reader)
    assert error == "EDQUOT"
    set_lock(os.open(cluster.mounts[1] / "file", os.O_RDWR), fcntl.LOCK_EX)
