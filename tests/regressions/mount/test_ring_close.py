"""IORING_OP_CLOSE saves the bytes, whichever call the submitting thread was in meanwhile."""

import ctypes
import fcntl
import os
import select
import signal
import struct
import threading
import time

from mappings.test_asynchronous_io import (AT_FDCWD, IOSQE_FIXED_FILE, OP_CLOSE, OP_OPENAT,
                                           OP_WRITE, SYS_IO_URING_ENTER, Ring, call_kernel,
                                           make_submission)
from small_cluster import suspend_mount
from support import MIB, check_precondition, create_file, make_depot_option

OP_POLL_ADD, IOSQE_IO_LINK, POLLIN = 6, 4, 1
RECORD = ctypes.create_string_buffer(b"x" * (MIB // 2), MIB // 2)


def create_files(cluster):
    """Returns the paths of one file on two mounts."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    return create_file(cluster.mounts[0] / "file", bytes(MIB), 0), cluster.mounts[1] / "file"


def make_write(content=RECORD):
    return make_submission(OP_WRITE, 0, content, len(content), flags=IOSQE_FIXED_FILE)


def run_beside_call(ring, submissions, concurrent_call):
    """As Ring.run_batch, but makes `concurrent_call` before it waits."""
    for submission in submissions:
        struct.pack_into("64s", ring.submissions, ring.position % ring.entry_count * 64, submission)
        ring.position += 1
    struct.pack_into("I", ring.memory, ring.tail_offset, ring.position)
    call_kernel(SYS_IO_URING_ENTER, ring.descriptor, len(submissions), 0, 0, 0, 0)
    concurrent_call()
    ring.run_batch()


def close_slot(ring):
    check_precondition(ring.run_batch(make_submission(OP_CLOSE, file_index=1)) == [0], "close")


def test_close_saves_file_that_a_linked_request_opened(cluster):
    paths, ring, (reader, writer) = create_files(cluster), Ring(8), os.pipe()
    ring.register_file_slot()
    name = ctypes.create_string_buffer(bytes(paths[0]))

    def start_linked_open():
        paths[0].stat()  # A path that is not cached would go to a kernel worker.
        os.write(writer, b"x")

    run_beside_call(ring, [
        make_submission(OP_POLL_ADD, reader, operation_flags=POLLIN, flags=IOSQE_IO_LINK),
        make_submission(OP_OPENAT, AT_FDCWD, name, operation_flags=os.O_WRONLY, file_index=1)
    ], start_linked_open)
    ring.run_batch(make_write())
    cluster.kill_by_name("mount0")  # The close sends no request that it waits for.
    close_slot(ring)
    assert paths[1].read_bytes().count(b"x") == len(RECORD)


def test_close_saves_write_beside_blocking_write(cluster):
    paths, ring, (reader, writer) = create_files(cluster), Ring(8), os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_DIRECT)
    ring.register_file_slot(descriptor)
    select.select([], [descriptor], [])  # A mount's first poll waits for a reply.
    os.close(descriptor)
    pid = cluster.get_processes()["mount0"]["pid"]
    suspend_mount(pid)
    threading.Timer(0.5, os.kill, [pid, signal.SIGCONT]).start()
    threading.Timer(0.55, os.read, [reader, MIB]).start()
    time.sleep(0.1)
    run_beside_call(ring, [make_write()], lambda: os.write(writer, b"x"))
    cluster.kill_by_name("mount0")
    close_slot(ring)
    assert paths[1].read_bytes().count(b"x") == len(RECORD)


def test_close_saves_write_that_overlaps_close_of_descriptor(cluster):
    paths = create_files(cluster)
    for index in range(100):
        content = ctypes.create_string_buffer(bytes([index + 1]) * (MIB // 2))
        ring, descriptor = Ring(8), os.open(paths[0], os.O_WRONLY | os.O_DIRECT)
        ring.register_file_slot(descriptor)
        run_beside_call(ring, [make_write(content)], lambda: os.close(descriptor))
        close_slot(ring)
        assert paths[1].read_bytes().count(index + 1) == MIB // 2, f"{index=}"
