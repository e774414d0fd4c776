"""Dirty pages of a mapping whose handle was evicted."""

import fcntl
import mmap
import os
import signal

from support import capture_error, check_precondition, make_depot_option, wait_until


def test_locked_store_is_saved_beside_evicted_handle(cluster):
    """A new handle's locked store is saved by its unlock while an evicted handle stays open."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(bytes(8192))
    evicted_descriptor = os.open(paths[0], os.O_RDWR)
    fcntl.flock(evicted_descriptor, fcntl.LOCK_EX)
    descriptor = os.open(paths[1], os.O_RDWR)
    mount_pid = cluster.get_processes()["mount0"]["pid"]
    os.kill(mount_pid, signal.SIGSTOP)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    finally:
        os.kill(mount_pid, signal.SIGCONT)
    check_precondition(
        wait_until(lambda: capture_error(os.pread, evicted_descriptor, 1, 0) == "ESTALE", 20),
        "pread on the evicted handle did not give ESTALE within 20 s")

    new_descriptor = os.open(paths[0], os.O_RDWR)
    mapping = mmap.mmap(new_descriptor, 8192)
    fcntl.lockf(new_descriptor, fcntl.LOCK_EX, 4096)
    mapping[:6] = b"stored"
    fcntl.lockf(new_descriptor, fcntl.LOCK_UN, 4096)
    assert os.pread(descriptor, 6, 0) == b"stored"


def test_evicted_mapping_keeps_next_holders_bytes(cluster):
    """A store of the evicted lock holder does not replace the next holder's synced bytes."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(bytes(8192))
    evicted_descriptor = os.open(paths[0], os.O_RDWR)
    fcntl.flock(evicted_descriptor, fcntl.LOCK_EX)
    evicted_mapping = mmap.mmap(evicted_descriptor, 8192)
    descriptor = os.open(paths[1], os.O_RDWR)
    mount_pid = cluster.get_processes()["mount0"]["pid"]
    os.kill(mount_pid, signal.SIGSTOP)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.pwrite(descriptor, b"holder", 0)
        os.fsync(descriptor)
    finally:
        os.kill(mount_pid, signal.SIGCONT)
    check_precondition(
        wait_until(lambda: capture_error(os.pread, evicted_descriptor, 1, 0) == "ESTALE", 20),
        "pread on the evicted handle did not give ESTALE within 20 s")
    new_descriptor = os.open(paths[0], os.O_RDWR)
    new_mapping = mmap.mmap(new_descriptor, 8192)
    check_precondition(new_mapping[:6] == b"holder", "the new mapping is stale")
    if (pid := os.fork()) == 0:  # The store may give SIGBUS.
        evicted_mapping[:6] = b"former"
        os._exit(0)
    os.waitpid(pid, 0)
    capture_error(os.fsync, new_descriptor)
    assert os.pread(descriptor, 6, 0) == b"holder"

    # The new mapping's stores are saved once the evicted handle is closed.
    evicted_mapping.close()
    capture_error(os.close, evicted_descriptor)

    def save_store():
        with open(paths[0], "r+b") as file, mmap.mmap(file.fileno(), 8192) as mapping:
            mapping[4096:4104] = record = os.urandom(8)
            mapping.flush()
        assert os.pread(descriptor, 8, 4096) == record

    assert wait_until(lambda: capture_error(save_store) is None, 20)
    assert os.pread(descriptor, 6, 0) == b"holder"
