"""Writes through AIO and io_uring, whose flags and closes the kernel does not report."""

import ctypes
import errno
import functools
import mmap
import os
import signal
import struct
import threading
import time

import pytest

from mappings.test_untraceable_callers import create_contained_file
from support import (MIB, USER_ID, capture_error, check_precondition, create_file, libc,
                     make_depot_option, run_command, start_workers)

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT, IOCB_CMD_PWRITE = 206, 208, 209, 1
SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, SYS_IO_URING_REGISTER = 425, 426, 427
OP_OPENAT, OP_CLOSE, OP_WRITE = 18, 19, 23
AT_FDCWD, IOSQE_FIXED_FILE, RWF_NOAPPEND = -100, 1, 0x20
FILE_SIZE = 2 * MIB


def call_kernel(*arguments):
    result = libc.syscall(*map(ctypes.c_long, arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), f"system call {arguments[0]} failed")
    return result


def make_submission(opcode, descriptor=0, buffer=None, length=0, offset=0, operation_flags=0,
                    flags=0, file_index=0):
    """Returns a struct io_uring_sqe. `buffer` is a ctypes array, which the caller keeps."""
    address = 0 if buffer is None else ctypes.addressof(buffer)
    return struct.pack("<BBHiQQIIQHHI16x", opcode, flags, 0, descriptor, offset, address, length,
                       operation_flags, 0, 0, 0, file_index)


class Ring:
    """An io_uring instance with `entry_count` entries, a power of two."""

    def __init__(self, entry_count):
        parameters = (ctypes.c_uint32 * 30)()
        self.descriptor = call_kernel(SYS_IO_URING_SETUP, entry_count, ctypes.addressof(parameters))
        self.entry_count, self.position = entry_count, 0
        self.tail_offset, array_offset = parameters[11], parameters[16]
        self.head_offset, self.completion_tail_offset = parameters[20], parameters[21]
        self.completions_offset = parameters[25]
        self.memory = mmap.mmap(self.descriptor, array_offset + 4 * entry_count)
        self.submissions = mmap.mmap(self.descriptor, 64 * entry_count, offset=0x10000000)
        struct.pack_into(f"{entry_count}I", self.memory, array_offset, *range(entry_count))

    def register_file_slot(self, descriptor=-1):
        slot = ctypes.c_int(descriptor)
        call_kernel(SYS_IO_URING_REGISTER, self.descriptor, 2, ctypes.addressof(slot), 1)

    def run_batch(self, *submissions):
        """Submits `submissions`, waits for all of them, and returns their results in order."""
        count, start = len(submissions), self.position
        for index, submission in enumerate(submissions):
            offset = (start + index) % self.entry_count * 64
            self.submissions[offset:offset + 64] = submission
            struct.pack_into("Q", self.submissions, offset + 32, index)
        self.position += count
        struct.pack_into("I", self.memory, self.tail_offset, self.position)
        while struct.unpack_from("I", self.memory, self.completion_tail_offset)[0] < self.position:
            call_kernel(SYS_IO_URING_ENTER, self.descriptor, count, count, 1, 0, 0)
        results = dict(
            struct.unpack_from("Qi", self.memory,
                               self.completions_offset + position % (2 * self.entry_count) * 16)
            for position in range(start, self.position))
        struct.pack_into("I", self.memory, self.head_offset, self.position)
        return [results[index] for index in range(count)]


def write_records(descriptor, queue_depth):
    context = ctypes.c_ulong()
    call_kernel(SYS_IO_SETUP, queue_depth, ctypes.addressof(context))
    record = ctypes.create_string_buffer(b"x" * 8)
    blocks = ctypes.create_string_buffer(b"".join(
        struct.pack("<16xHhIQQq16x", IOCB_CMD_PWRITE, 0, descriptor, ctypes.addressof(record), 8,
                    512 * index % MIB) for index in range(queue_depth)))
    pointers = (ctypes.c_ulong * queue_depth)(
        *(ctypes.addressof(blocks) + 64 * index for index in range(queue_depth)))
    events = ctypes.create_string_buffer(32 * queue_depth)
    count = call_kernel(SYS_IO_SUBMIT, context.value, queue_depth, ctypes.addressof(pointers))
    call_kernel(SYS_IO_GETEVENTS, context.value, count, count, ctypes.addressof(events), 0)


@pytest.mark.parametrize("queue_depth", [2048, 8192], ids=["control", "full_queue"])
def test_aio_writes_beside_mapping_complete(cluster, queue_depth):
    """AIO writes and a page fault of one file complete after the mount was paused for 0.4 s."""
    cluster.create(make_depot_option(4), "--no-throttle")
    mount_pid = cluster.get_processes()["mount0"]["pid"]
    path = cluster.mounts[0] / "file"
    path.write_bytes(bytes(MIB))
    run_command("cp", "/bin/true", cluster.mounts[0])

    def run_worker(index):
        descriptor = os.open(path, os.O_RDWR | os.O_DIRECT)
        if index == 0:
            time.sleep(1.1)
            return write_records(descriptor, queue_depth)
        mapping = mmap.mmap(descriptor, MIB, mmap.MAP_PRIVATE, mmap.PROT_READ)
        old_value = mapping[0]
        time.sleep(1.3)
        return old_value, mapping[0]

    collector = threading.Thread(target=start_workers(run_worker, 2), daemon=True)
    collector.start()
    time.sleep(1)
    os.kill(mount_pid, signal.SIGSTOP)
    time.sleep(0.4)
    os.kill(mount_pid, signal.SIGCONT)
    collector.join(15)
    result = run_command(cluster.mounts[0] / "true", timeout=3, check=False)
    assert (collector.is_alive(), result.returncode) == (False, 0)


@pytest.mark.parametrize("file_index", [0, 1], ids=["control", "direct_descriptor"])
def test_close_saves_bytes(cluster, file_index):
    """The bytes survive a kill of the mount once IORING_OP_CLOSE has completed with 0."""
    cluster.create(make_depot_option(4), mount_count=2)
    mount_pid = cluster.get_processes()["mount1"]["pid"]
    ring = Ring(8)
    ring.register_file_slot()
    path = ctypes.create_string_buffer(bytes(cluster.mounts[1] / "file"))
    content = ctypes.create_string_buffer(b"x" * FILE_SIZE)
    descriptor, = ring.run_batch(make_submission(
        OP_OPENAT, AT_FDCWD, path, 0o644, operation_flags=os.O_CREAT | os.O_WRONLY,
        file_index=file_index))
    results = ring.run_batch(make_submission(OP_WRITE, descriptor, content, FILE_SIZE,
                                             flags=IOSQE_FIXED_FILE if file_index else 0))
    results += ring.run_batch(make_submission(OP_CLOSE, descriptor, file_index=file_index))
    os.kill(mount_pid, signal.SIGKILL)
    check_precondition(results == [FILE_SIZE, 0], f"write and close gave results={results}")
    cluster.kill_by_name("mount1")
    assert len((cluster.mounts[0] / "file").read_bytes()) == FILE_SIZE


@functools.cache
def get_ring(_process_id):
    return Ring(8)


def write_through_ring(descriptor, content, flags, offset=0):
    buffer = ctypes.create_string_buffer(content)
    submission = make_submission(OP_WRITE, descriptor, buffer, len(content), offset, flags)
    return get_ring(os.getpid()).run_batch(submission)[0]


def test_append_flag_replaces_no_synced_record(cluster):
    cluster.create(make_depot_option(4), mount_count=2)
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(b"header")
    descriptor = os.open(paths[0], os.O_WRONLY)
    assert write_through_ring(descriptor, b"AAAA", os.RWF_APPEND) == 4
    os.write(os.open(paths[1], os.O_WRONLY | os.O_APPEND | os.O_SYNC), b"BBBB")
    error = capture_error(os.fsync, descriptor)
    content = paths[1].read_bytes()
    assert b"BBBB" in content and (error or b"AAAA" in content), f"content={content}"


def test_noappend_flag_does_not_append(cluster):
    cluster.create(make_depot_option(4))
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"header")
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    assert write_through_ring(descriptor, b"+", 0) == 1
    result = write_through_ring(descriptor, b"H", RWF_NOAPPEND)
    assert (result, path.read_bytes()) in [(1, b"Header+"), (-errno.EOPNOTSUPP, b"header+")]


def test_plain_aio_writes_at_the_end_may_overlap(cluster):
    cluster.create(make_depot_option(4), mount_count=2)
    descriptors = [os.open(mount / "file", os.O_WRONLY | os.O_CREAT) for mount in cluster.mounts]
    for descriptor in descriptors:
        write_records(descriptor, 1)
    assert [capture_error(os.fsync, descriptor) for descriptor in descriptors] == [None, None]


def test_plain_ring_writes_at_the_end_may_overlap(cluster):
    cluster.create(make_depot_option(4), mount_count=2)
    for index in range(5):
        descriptors = [os.open(mount / f"file{index}", os.O_WRONLY | os.O_CREAT)
                       for mount in cluster.mounts]
        for descriptor in descriptors:
            assert write_through_ring(descriptor, b"header", 0) == 6
        assert [capture_error(os.fsync, descriptor) for descriptor in descriptors] == [None, None]


def test_close_of_registered_descriptor_saves_bytes(cluster):
    cluster.create(make_depot_option(4), mount_count=2)
    ring, content = Ring(8), ctypes.create_string_buffer(FILE_SIZE)
    with open(cluster.mounts[1] / "file", "wb") as file:
        ring.register_file_slot(file.fileno())
    ring.run_batch(make_submission(OP_WRITE, 0, content, FILE_SIZE, flags=IOSQE_FIXED_FILE))
    check_precondition(ring.run_batch(make_submission(OP_CLOSE, file_index=1)) == [0], "close")
    assert (cluster.mounts[0] / "file").stat().st_size == FILE_SIZE


def test_plain_ring_write_survives_a_truncation(cluster):
    cluster.create(make_depot_option(4), mount_count=2)
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(b"header")
    descriptor = os.open(paths[0], os.O_WRONLY)
    write_through_ring(descriptor, b"AAAA", 0, offset=6)
    os.truncate(paths[1], 0)
    os.fsync(descriptor)
    assert paths[1].read_bytes() in (b"", bytes(6) + b"AAAA")


def test_append_flag_leaves_no_hole_after_a_loss(cluster):
    cluster.create(make_depot_option(4))
    path = create_file(cluster.mounts[0] / "file", b"header", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", 100)
    time.sleep(2.5)
    os.open(path, os.O_RDONLY)  # Keeps the loss pending.
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    capture_error(os.write, descriptor, b"x" * 200)
    check_precondition(capture_error(os.fsync, descriptor), "the quota refused nothing")
    descriptor = os.open(path, os.O_WRONLY)
    result = write_through_ring(descriptor, b"AAAA", os.RWF_APPEND)
    capture_error(os.fsync, descriptor)
    assert (result, path.read_bytes()) in [(4, b"headerAAAA"), (-errno.EIO, b"header")]


def test_append_flag_leaves_no_hole_after_a_truncation(cluster):
    cluster.create(make_depot_option(4), mount_count=2)
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(b"header")
    descriptor = os.open(paths[0], os.O_WRONLY)
    write_through_ring(descriptor, b"AAAA", os.RWF_APPEND)
    os.truncate(paths[1], 0)
    capture_error(os.fsync, descriptor)
    assert paths[1].read_bytes() in (b"", b"AAAA")


@pytest.mark.xfail(reason="K17: a WRITE lacks the flags of its call", strict=False)
def test_noappend_flag_at_a_former_size_does_not_append(cluster):
    cluster.create(make_depot_option(4), mount_count=2)
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(b"header")
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_APPEND)
    os.write(os.open(paths[1], os.O_WRONLY | os.O_APPEND | os.O_SYNC), b"body")
    result = write_through_ring(descriptor, b"B", RWF_NOAPPEND, offset=6)
    assert paths[0].read_bytes() == (b"headerBody" if result == 1 else b"headerbody")


def test_untraceable_close_of_registered_descriptor_saves_bytes(cluster):
    ring, content = Ring(8), ctypes.create_string_buffer(FILE_SIZE)
    with open(create_contained_file(cluster, 2 * FILE_SIZE), "wb") as file:
        ring.register_file_slot(file.fileno())
    ring.run_batch(make_submission(OP_WRITE, 0, content, FILE_SIZE, flags=IOSQE_FIXED_FILE))
    check_precondition(ring.run_batch(make_submission(OP_CLOSE, file_index=1)) == [0], "close")
    assert (cluster.mounts[1] / "file").stat().st_size == FILE_SIZE
