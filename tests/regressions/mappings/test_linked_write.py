"""J6: a linked io_uring write that the kernel starts on the return path of an RWF_APPEND call."""

import ctypes
import mmap
import os
import struct
import subprocess
import time

import pytest

from small_cluster import create_small_cluster, get_pids, suspend_mount
from support import check_precondition, libc

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
IORING_OFF_SQES = 0x10000000
IORING_OP_TIMEOUT, IORING_OP_WRITE = 11, 23
IOSQE_IO_HARDLINK, IORING_ENTER_GETEVENTS = 8, 1
RECORD_SIZE = 16
PAUSE_SECONDS = 0.4


def submit_delayed_write(descriptor, buffer, offset, delay_seconds):
    """Submits a timeout and a write that is linked to it. Returns a function that awaits both."""
    parameters = ctypes.create_string_buffer(120)
    ring = libc.syscall(SYS_IO_URING_SETUP, 2, parameters)
    check_precondition(ring >= 0, f"io_uring_setup gave errno {ctypes.get_errno()}")
    _, tail_offset, _, _, _, _, array_offset = struct.unpack_from("7I", parameters, 40)
    completion_offset = struct.unpack_from("6I", parameters, 80)[5]
    queues = mmap.mmap(ring, mmap.PAGESIZE)
    entries = mmap.mmap(ring, 128, offset=IORING_OFF_SQES)
    timeout = (ctypes.c_int64 * 2)(0, int(delay_seconds * 1e9))
    struct.pack_into("BBHiQQI", entries, 0, IORING_OP_TIMEOUT, IOSQE_IO_HARDLINK, 0, -1, 0,
                     ctypes.addressof(timeout), 1)
    struct.pack_into("BBHiQQI", entries, 64, IORING_OP_WRITE, 0, 0, descriptor, offset,
                     ctypes.addressof(buffer), len(buffer))
    struct.pack_into("2I", queues, array_offset, 0, 1)
    struct.pack_into("I", queues, tail_offset, 2)
    check_precondition(libc.syscall(SYS_IO_URING_ENTER, ring, 2, 0, 0, None, 0) == 2,
                       "io_uring_enter did not submit 2 entries")

    def wait_for_result():
        libc.syscall(SYS_IO_URING_ENTER, ring, 0, 2, IORING_ENTER_GETEVENTS, None, 0)
        return struct.unpack_from("Qi", queues, completion_offset + 16)[1]

    return wait_for_result


@pytest.mark.parametrize("delay_seconds", [pytest.param(PAUSE_SECONDS / 2, id="during_append"),
                                           pytest.param(PAUSE_SECONDS * 1.5, id="control")])
def test_linked_write_lands_at_its_offset(cluster, delay_seconds):
    """A successful write without an append flag stores its bytes at its offset."""
    mount, other_mount = create_small_cluster(cluster)
    pid = get_pids(cluster)["mount0"]
    descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_NONBLOCK)
    other_descriptor = os.open(other_mount / "file", os.O_WRONLY | os.O_APPEND)
    buffer = ctypes.create_string_buffer(b"w" * RECORD_SIZE, RECORD_SIZE)
    # The pause only makes the append long enough for the timeout to fall inside it.
    timer = subprocess.Popen(["sh", "-c", f"read line; sleep {PAUSE_SECONDS}; kill -CONT {pid}"],
                             stdin=subprocess.PIPE)
    time.sleep(0.1)
    suspend_mount(pid)
    timer.stdin.close()
    wait_for_result = submit_delayed_write(descriptor, buffer, RECORD_SIZE, delay_seconds)
    os.pwritev(descriptor, [b"a" * RECORD_SIZE], 0, os.RWF_APPEND)
    result = wait_for_result()
    check_precondition(result == RECORD_SIZE, f"the linked write has {result=}")
    os.write(other_descriptor, b"o" * 4 * RECORD_SIZE)
    os.fsync(other_descriptor)
    os.fsync(descriptor)
    records = (other_mount / "file").read_bytes()[::RECORD_SIZE]
    assert records.find(b"w") == 1, f"the write to record 1 succeeded, but {records=}"
