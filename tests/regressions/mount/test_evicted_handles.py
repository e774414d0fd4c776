"""What a handle can still change after the eviction of its mount."""

import ctypes
import fcntl
import os
import signal

from support import (capture_error, check_precondition, libc, make_content, make_depot_option,
                     wait_until)

FILE_SIZE = 65536
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2


def punch_hole(descriptor):
    if libc.fallocate(descriptor, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, ctypes.c_long(0),
                      ctypes.c_long(FILE_SIZE)) != 0:
        raise OSError(ctypes.get_errno(), "fallocate")


def test_evicted_handles_change_and_confirm_nothing(cluster):
    """A handle whose lock ended by eviction gives ESTALE, and leaves the next holder's bytes."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    evicted_descriptor = os.open(cluster.mounts[0] / "file", os.O_RDWR | os.O_CREAT)
    fcntl.flock(evicted_descriptor, fcntl.LOCK_EX)
    fcntl.lockf(evicted_descriptor, fcntl.LOCK_EX)
    descriptor = os.open(cluster.mounts[1] / "file", os.O_RDWR)
    expected_content = make_content("next holder", FILE_SIZE)

    def try_lock():
        return capture_error(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB) is None

    mount_pid = cluster.get_processes()["mount0"]["pid"]
    os.kill(mount_pid, signal.SIGSTOP)
    try:
        check_precondition(wait_until(try_lock, 60), "mount0 was not evicted within 60 s")
        os.pwrite(descriptor, expected_content, 0)
        os.fsync(descriptor)
    finally:
        os.kill(mount_pid, signal.SIGCONT)
    check_precondition(
        wait_until(lambda: capture_error(os.pread, evicted_descriptor, 1, 0) == "ESTALE", 20),
        "pread on the evicted handle did not give ESTALE within 20 s")

    errors = [capture_error(os.ftruncate, evicted_descriptor, 0),
              capture_error(punch_hole, evicted_descriptor),
              capture_error(os.posix_fallocate, evicted_descriptor, 0, 2 * FILE_SIZE)]
    assert errors == ["ESTALE"] * 3, f"errors={errors}"
    assert os.pread(descriptor, 2 * FILE_SIZE, 0) == expected_content

    # The evicted handle cannot save the bytes of a later one.
    new_descriptor = os.open(cluster.mounts[0] / "file", os.O_RDWR)
    os.write(new_descriptor, b"record")
    assert capture_error(os.fsync, evicted_descriptor) == "ESTALE"
    assert capture_error(os.write, evicted_descriptor, b"record") == "ESTALE"

    # Nor does its use keep the later handle's lock from being released.
    fcntl.lockf(new_descriptor, fcntl.LOCK_EX)
    assert capture_error(fcntl.lockf, evicted_descriptor, fcntl.LOCK_UN) == "ESTALE"
    assert capture_error(os.close, evicted_descriptor) == "ESTALE"
    fcntl.lockf(new_descriptor, fcntl.LOCK_UN)
    os.close(new_descriptor)
    fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
