"""RC6, NW6: an AIO read on a dead mount, of bytes that another mount has since saved."""

import ctypes
import os
import signal
import struct
import time

import pytest

from small_cluster import create_small_cluster, get_pids, start_successor_mount, wait_for_exit
from support import MNT_DETACH, MNT_FORCE, known_bug, libc, make_depot_option

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
ROUND_COUNT = 3


def read_by_aio(descriptor, offset, length):
    """Returns the byte count, or the negated errno."""
    context, buffer, event = ctypes.c_ulong(), *map(ctypes.create_string_buffer, (length, 32))
    request = ctypes.create_string_buffer(struct.pack(
        "20xIQQq16x", descriptor, ctypes.addressof(buffer), length, offset))
    libc.syscall(SYS_IO_SETUP, 1, ctypes.byref(context))
    if libc.syscall(SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.pointer(request))) < 0:
        return -ctypes.get_errno()
    libc.syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None)
    return struct.unpack("QQqq", event.raw)[2]


@pytest.mark.parametrize("seeks_end, restart_delay_seconds", [
    pytest.param(True, 0.1, id="restart_after_seek_end"),
    pytest.param(False, 0.1, id="control_no_seek_end"),
    pytest.param(True, 1.5, id="control_later_restart"),
])
def test_read_on_dead_mount_fails(cluster, seeks_end, restart_delay_seconds):
    """The read must fail; 0 bytes is a false end of file."""
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3), mount_count=2)
    results = []
    for index in range(ROUND_COUNT):
        writer, reader = (os.open(mount / str(index), os.O_RDWR | os.O_CREAT)
                          for mount in cluster.mounts)
        os.write(writer, bytes(100))
        os.fsync(writer)
        os.pread(reader, 100, 0)
        pid = cluster.get_processes()["mount1"]["pid"]
        if seeks_end:  # Of another file, as any program on that host may do.
            with open(cluster.mounts[1] / "other", "wb") as other_file:
                os.lseek(other_file.fileno(), 0, os.SEEK_END)
        os.kill(pid, signal.SIGKILL)
        time.sleep(restart_delay_seconds)
        libc.umount2(os.fsencode(cluster.mounts[1]), MNT_FORCE | MNT_DETACH)
        cluster.kill_by_name("mount1")
        cluster.start_process("mount1")
        os.write(writer, bytes(100))
        os.fsync(writer)
        results.append(read_by_aio(reader, 100, 100))
    assert all(result < 0 for result in results), f"results={results}"


def test_read_after_seek_end_fails_beside_successor(cluster):
    """The successor starts while the watchdog still delays the raise of that file's size."""
    writer, reader = (os.open(mount / "file", os.O_RDWR | os.O_CREAT)
                      for mount in create_small_cluster(cluster))
    pid = get_pids(cluster)["mount1"]
    time.sleep(0.3)  # With valid attributes, SEEK_END sends no request.
    os.lseek(reader, 0, os.SEEK_END)
    os.kill(pid, signal.SIGKILL)
    wait_for_exit(pid, 30)
    start_successor_mount(cluster, "mount1")
    os.write(writer, bytes(100))
    os.fsync(writer)
    assert read_by_aio(reader, 0, 100) < 0


@known_bug("NW6", is_race=True)  # Older kernels take notifications after the abort.
def test_read_after_forced_unmount_fails(cluster):
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3), mount_count=2)
    writer, reader = (os.open(mount / "file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts)
    libc.umount2(os.fsencode(cluster.mounts[1]), MNT_FORCE | MNT_DETACH)
    os.write(writer, bytes(100))
    os.fsync(writer)
    assert read_by_aio(reader, 0, 100) < 0
