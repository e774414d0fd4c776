"""XC5: an asynchronous RWF_APPEND on a new handle, after a lost write on its mount."""

import ctypes
import os
import signal
import struct
import time

import pytest

from support import (USER_ID, capture_error, check_precondition, create_file, libc,
                     make_depot_option)

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209


def append_with_aio(descriptor, content):
    context, buffer = ctypes.c_ulong(), ctypes.create_string_buffer(content)
    check_precondition(libc.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0, "io_setup failed")
    request = ctypes.create_string_buffer(struct.pack(
        "QIIHhIQQqQII", 0, 0, os.RWF_APPEND, 1, 0, descriptor, ctypes.addressof(buffer),
        len(content), 0, 0, 0, 0))
    pointer, event = ctypes.c_void_p(ctypes.addressof(request)), ctypes.create_string_buffer(32)
    libc.syscall(SYS_IO_SUBMIT, context, ctypes.c_long(1), ctypes.byref(pointer))
    libc.syscall(SYS_IO_GETEVENTS, context, ctypes.c_long(1), ctypes.c_long(1), event, None)
    return struct.unpack("QQqq", event.raw)[2]


@pytest.mark.parametrize("cause", ["quota"])
def test_append_leaves_no_hole(cluster, cause):
    cluster.create(make_depot_option(4), mount_count=2)
    path = create_file(cluster.mounts[0] / "file", b"a" * 10, USER_ID)
    if cause == "quota":
        cluster.run_exnode("quota", "set", "--group", USER_ID, "--bytes", 100)
        time.sleep(2.5)
    pid = cluster.get_processes()["mount0"]["pid"]
    reader = os.open(path, os.O_RDONLY)
    first = os.open(path, os.O_RDWR)
    append_with_aio(first, b"b" * 200)
    if cause == "eviction":
        os.kill(pid, signal.SIGSTOP)
        time.sleep(23)
        os.kill(pid, signal.SIGCONT)
    error = capture_error(os.fsync, first)
    check_precondition((error is None) == (cause == "control"), f"fsync: {error=}")
    capture_error(os.close, first)
    second = os.open(path, os.O_RDWR)
    assert append_with_aio(second, b"c" * 10) == 10
    os.fsync(second)
    capture_error(os.close, reader)
    content = (cluster.mounts[1] / "file").read_bytes()
    assert 0 not in content, f"size={len(content)}, zero_count={content.count(0)}"
