"""NW3: a live process's AIO write is cancelled once its thread and the file's opener have ended."""

import ctypes
import mmap
import os
import socket
import struct
import threading
import time

import pytest

from small_cluster import create_small_cluster
from support import USER_ID, check_precondition, libc, run_workers

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
IOCB_CMD_PWRITE, BLOCK_SIZE = 1, 1 << 20


@pytest.mark.parametrize("has_other_opener", [pytest.param(True, id="exited_opener"),
                                              pytest.param(False, id="control")])
def test_write_of_live_process_completes(cluster, has_other_opener):
    """A daemon that opens its file before it forks has such a descriptor too."""
    mount, = create_small_cluster(cluster, mount_count=1)
    (mount / "file").write_bytes(bytes(4 * BLOCK_SIZE))
    cluster.run_exnode("limit", "set", "--user", USER_ID, "--bandwidth", "1MB/s")
    time.sleep(3)
    sender, receiver = socket.socketpair()

    def send_descriptor(_):
        socket.send_fds(sender, [b"x"], [os.open(mount / "file", os.O_WRONLY | os.O_DIRECT)])

    run_workers(send_descriptor, 1) if has_other_opener else send_descriptor(0)
    [descriptor] = socket.recv_fds(receiver, 1, 1)[1]
    os.close(os.dup(descriptor))
    context, buffer = ctypes.c_ulong(), mmap.mmap(-1, BLOCK_SIZE)
    check_precondition(libc.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0, "io_setup failed")
    request = ctypes.create_string_buffer(struct.pack(
        "16xH2xIQQq24x", IOCB_CMD_PWRITE, descriptor,
        ctypes.addressof(ctypes.c_char.from_buffer(buffer)), BLOCK_SIZE, BLOCK_SIZE))
    pointer, event = ctypes.c_void_p(ctypes.addressof(request)), ctypes.create_string_buffer(32)
    count = ctypes.c_long(1)
    submitter = threading.Thread(target=libc.syscall,
                                 args=(SYS_IO_SUBMIT, context, count, ctypes.byref(pointer)))
    os.seteuid(USER_ID)
    os.pwrite(descriptor, buffer, 0)  # Exhausts the limit, so that the thread exits first.
    submitter.start()
    submitter.join()
    libc.syscall(SYS_IO_GETEVENTS, context, count, count, event, None)
    result = struct.unpack("QQqq", event.raw)[2]
    assert result == BLOCK_SIZE, f"{result=}"
