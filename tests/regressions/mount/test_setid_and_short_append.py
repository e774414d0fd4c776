"""J12 and J28: a clearing of setid bits beside `chmod`, and a kill after a short append."""

import ctypes
import mmap
import multiprocessing
import os
import resource
import signal
import stat
import time

import pytest

from support import (MIB, USER_ID, capture_error, check_precondition, create_file, libc,
                     make_depot_option, run_workers, start_workers, switch_user)

CHMOD_DELAYS_SECONDS = (0.25, 0.75, 1.25, 1.75)


def start_cluster(cluster):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(ssd=3),
                   mount_count=2)
    return cluster.mounts


@pytest.mark.parametrize("setid_bits", [pytest.param(stat.S_ISGID, id="setgid"),
                                        pytest.param(0, id="control")])
def test_fallocate_does_not_undo_chmod(cluster, setid_bits):
    """J12: the owner's fallocate may clear the setgid bit, but must keep the permission bits."""
    mount, other_mount = start_cluster(cluster)
    path = create_file(other_mount / "file", b"content", USER_ID)
    # The limit delays the kernel's SETATTR, which carries the mode of its earlier GETATTR.
    cluster.run_exnode("limit", "set", "--user", USER_ID, "--operations", 2)
    barrier = multiprocessing.Barrier(2, timeout=30)

    def allocate_space(_):
        switch_user(USER_ID)
        descriptor = os.open(mount / "file", os.O_WRONLY)
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            os.fstat(descriptor)  # The mount learns of the limit from its report of this load.
        for _ in CHMOD_DELAYS_SECONDS:
            os.fchmod(descriptor, setid_bits | 0o777)
            barrier.wait()
            os.posix_fallocate(descriptor, 0, 1)
            barrier.wait()
            barrier.wait()

    wait_for_worker = start_workers(allocate_space, 1)
    modes = []
    for delay in CHMOD_DELAYS_SECONDS:
        barrier.wait()
        time.sleep(delay)
        path.chmod(0o710)
        barrier.wait()
        modes.append(f"{stat.S_IMODE(path.stat().st_mode):o}")
        barrier.wait()
    wait_for_worker()
    assert set(modes) == {"710"}, f"the modes after chmod 710 were {modes}"


@pytest.mark.parametrize("delay_seconds", [pytest.param(0, id="immediate_kill"),
                                           pytest.param(1, id="control")])
def test_short_append_survives_kill(cluster, delay_seconds):
    """J28: the bytes that write has returned are saved, like a killed process's other writes."""
    mount, other_mount = start_cluster(cluster)
    written_count = multiprocessing.Value("q", lock=False)

    def append_and_kill_process():
        resource.setrlimit(resource.RLIMIT_FSIZE, (3 * MIB, 3 * MIB))
        descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        written_count.value = os.write(descriptor, b"x" * (4 * MIB))
        time.sleep(delay_seconds)
        os.kill(os.getpid(), signal.SIGKILL)

    process = multiprocessing.Process(target=append_and_kill_process)
    process.start()
    process.join()
    check_precondition(written_count.value == 3 * MIB, f"write returned {written_count.value}")
    time.sleep(1)
    size = (other_mount / "file").stat().st_size
    assert size == written_count.value, f"size={size} after write returned {written_count.value}"


def test_append_up_to_unreadable_buffer_survives_kill(cluster):
    """The buffer becomes unreadable exactly where a request of 256 pages ends."""
    mount, other_mount = start_cluster(cluster)
    written_count = multiprocessing.Value("q", lock=False)

    def append_and_kill_process():
        buffer = mmap.mmap(-1, 4 * MIB)
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        libc.mprotect(ctypes.c_void_p(address + 2 * MIB), mmap.PAGESIZE, 0)
        descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        written_count.value = os.write(descriptor, buffer)
        os.kill(os.getpid(), signal.SIGKILL)

    process = multiprocessing.Process(target=append_and_kill_process)
    process.start()
    process.join()
    check_precondition(written_count.value == 2 * MIB, f"write returned {written_count.value}")
    assert (other_mount / "file").stat().st_size == written_count.value


def test_setid_bits_are_cleared_as_on_local_file_system(cluster):
    """The kernel leaves this to the mount. Each call runs as root, the owner and another user."""
    calls = {
        "write": lambda descriptor: os.write(descriptor, b"x"),
        "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 100),
        "ftruncate": lambda descriptor: os.ftruncate(descriptor, 1),
        "copy": lambda descriptor: os.copy_file_range(descriptor, descriptor, 2, 0, 4),
        "chown_to_same": lambda descriptor: os.fchown(descriptor, -1, -1),
        "chgrp": lambda descriptor: os.fchown(descriptor, -1, USER_ID),
        "chmod": lambda descriptor: os.fchmod(descriptor, 0o777),
    }

    def list_outcomes(directory):
        outcomes = {}
        for name, call in calls.items():
            for user in 0, USER_ID, USER_ID + 1:
                path = create_file(directory / f"{name}-{user}", b"content", USER_ID)
                path.chmod(0o6777)
                descriptor = os.open(path, os.O_RDWR)
                [error] = run_workers(
                    lambda _: switch_user(user) or capture_error(call, descriptor), 1)
                os.close(descriptor)
                outcomes[path.name] = error, f"{path.stat().st_mode:o}"
        return outcomes

    mount, _ = start_cluster(cluster)
    assert list_outcomes(mount) == list_outcomes(cluster.directory)
