"""NW3: a live process's AIO write is cancelled once its thread and the file's opener have ended."""

import ctypes
import mmap
import os
import socket
import struct
import threading
import time

import pytest

from small_cluster import create_small_cluster, get_pids, resume_processes, suspend_mount
from support import USER_ID, check_precondition, get_worker_cpu, libc, run_workers, wait_until

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
IOCB_CMD_PWRITE, BLOCK_SIZE = 1, 1 << 20


def write_from_exiting_thread(descriptor, buffer, after_exit=lambda: None):
    """Returns the result of an AIO write of the second block."""
    context = ctypes.c_ulong()
    check_precondition(libc.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0, "io_setup failed")
    request = ctypes.create_string_buffer(struct.pack(
        "16xH2xIQQq24x", IOCB_CMD_PWRITE, descriptor,
        ctypes.addressof(ctypes.c_char.from_buffer(buffer)), BLOCK_SIZE, BLOCK_SIZE))
    pointer, event = ctypes.c_void_p(ctypes.addressof(request)), ctypes.create_string_buffer(32)
    count = ctypes.c_long(1)
    submitter = threading.Thread(target=libc.syscall,
                                 args=(SYS_IO_SUBMIT, context, count, ctypes.byref(pointer)))
    submitter.start()
    submitter.join()
    check_precondition(
        wait_until(lambda: not os.path.exists(f"/proc/{submitter.native_id}"), 30, 0.001),
        "the thread did not exit")
    after_exit()
    libc.syscall(SYS_IO_GETEVENTS, context, count, count, event, None)
    return struct.unpack("QQqq", event.raw)[2]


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
    buffer = mmap.mmap(-1, BLOCK_SIZE)
    os.seteuid(USER_ID)
    os.pwrite(descriptor, buffer, 0)  # Exhausts the limit, so that the thread exits first.
    assert write_from_exiting_thread(descriptor, buffer) == BLOCK_SIZE


@pytest.mark.parametrize("writer_count", [0, 1, 2])
def test_write_completes_after_children_have_exited(cluster, writer_count):
    """The mount receives the write only after its thread's exit."""
    mount, = create_small_cluster(cluster, mount_count=1)
    pid, buffer = get_pids(cluster)["mount0"], mmap.mmap(-1, BLOCK_SIZE)
    (mount / "file").write_bytes(bytes(4 * BLOCK_SIZE))
    descriptor = os.open(mount / "file", os.O_WRONLY | os.O_DIRECT)
    run_workers(lambda index: index < writer_count and os.pwrite(descriptor, buffer, 0), 2)
    suspend_mount(pid)
    assert write_from_exiting_thread(descriptor, buffer,
                                     lambda: resume_processes(pid)) == BLOCK_SIZE


def test_write_completes_with_lock_owner_of_exited_process(cluster):
    """On one CPU, each child gets the address of its predecessor's table of descriptors."""
    mount, = create_small_cluster(cluster, mount_count=1)
    pid = get_pids(cluster)["mount0"]
    (mount / "file").write_bytes(bytes(4 * BLOCK_SIZE))
    descriptor = os.open(mount / "file", os.O_WRONLY | os.O_DIRECT)
    os.sched_setaffinity(0, {get_worker_cpu()})

    def write_during_pause():
        suspend_mount(pid)
        return write_from_exiting_thread(descriptor, mmap.mmap(-1, BLOCK_SIZE),
                                         lambda: resume_processes(pid)) != BLOCK_SIZE

    def run_child(function):
        if (child := os.fork()) == 0:
            try:
                os._exit(bool(function()))
            finally:
                os._exit(2)
        return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])

    for _ in range(5):
        run_child(lambda: os.close(os.dup(descriptor)))
        assert run_child(write_during_pause) == 0
