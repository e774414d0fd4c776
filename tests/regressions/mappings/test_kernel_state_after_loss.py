"""Handles that were open when a write was lost, and have not received its error yet."""

import concurrent.futures
import ctypes
import errno
import functools
import mmap
import os
import struct
import time

import pytest

from support import (KIB, USER_ID, capture_error, check_precondition, create_file,
                     make_depot_option, run_workers, wait_until)

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
IOCB_CMD_PREAD = 0
PAGE_SIZE = 4 * KIB

libc = ctypes.CDLL(None, use_errno=True)  # The prototypes below must not reach other modules.
libc.mmap.restype = ctypes.c_ssize_t
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]


def create_file_at_quota(cluster, size):
    """Starts the cluster, and returns a file of `size` bytes that its owner's quota fixes."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    path = create_file(cluster.mounts[0] / "file", b"s" * size, USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", size)
    time.sleep(2)
    return path


def wait_for_loss(cluster):
    check_precondition(wait_until(lambda: "cannot save" in cluster.read_logs("mount0"), 20),
                       "the write past the quota was not refused within 20 s")
    time.sleep(0.5)


def map_file(descriptor, length):
    """Returns the address of a read-only mapping, which may extend past the end of the file."""
    address = libc.mmap(None, length, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
    check_precondition(address != -1, f"mmap failed with errno={ctypes.get_errno()}")
    return address


def read_memory(address, length):
    """Returns the bytes at `address`, or None if a load would give SIGBUS."""
    with open(os.memfd_create("copy"), "rb") as copy:
        is_copied = libc.write(copy.fileno(), ctypes.c_void_p(address), length) == length
        return os.pread(copy.fileno(), length, 0) if is_copied else None


@functools.cache
def get_aio_context(_process_id):
    context = ctypes.c_ulong()
    check_precondition(libc.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0, "io_setup failed")
    return context


def read_with_aio(descriptor, offset, _):
    context = get_aio_context(os.getpid())
    buffer = mmap.mmap(-1, PAGE_SIZE)
    control_block = ctypes.create_string_buffer(struct.pack(
        "16xH2xIQQq16x", IOCB_CMD_PREAD, descriptor,
        ctypes.addressof(ctypes.c_char.from_buffer(buffer)), PAGE_SIZE, offset))
    pointer = ctypes.c_void_p(ctypes.addressof(control_block))
    if libc.syscall(SYS_IO_SUBMIT, context, ctypes.c_long(1), ctypes.byref(pointer)) != 1:
        raise OSError(ctypes.get_errno(), "io_submit")
    event = ctypes.create_string_buffer(32)
    while libc.syscall(SYS_IO_GETEVENTS, context, ctypes.c_long(1), ctypes.c_long(1), event,
                       None) != 1:
        # A stop or a freeze of this process interrupts the wait, but not the read.
        check_precondition(ctypes.get_errno() == errno.EINTR, "io_getevents failed")
    result = struct.unpack("QQqq", event)[2]
    if result < 0:
        raise OSError(-result, "io_getevents")
    return result


def read_with_copy_file_range(descriptor, offset, output):
    return os.copy_file_range(descriptor, output, PAGE_SIZE, offset, 0)


def read_with_sendfile(descriptor, offset, output):
    return os.sendfile(output, descriptor, offset, PAGE_SIZE)


@pytest.mark.xfail(reason="K12: all handles share the pages of one kernel inode", strict=False)
def test_old_mapping_does_not_revert(cluster):
    """A mapping that showed a lost write keeps those bytes or gives SIGBUS."""
    path = create_file_at_quota(cluster, 100)
    descriptor = os.open(path, os.O_RDWR)
    address = map_file(descriptor, PAGE_SIZE)
    if capture_error(os.pwrite, descriptor, b"lostlost", 96):
        return
    contents = [read_memory(address + 96, 8)]
    wait_for_loss(cluster)
    later_address = map_file(os.open(path, os.O_RDONLY), PAGE_SIZE)
    for _ in range(20):
        read_memory(later_address, 100)
        contents.append(read_memory(address + 96, 8))
        time.sleep(0.03)
    assert set(contents) <= {b"lostlost", None}, f"contents={list(dict.fromkeys(contents))}"


@pytest.mark.parametrize("trigger", ["later_handle", "failed_handle", "ended_thread"])
def test_fstat_does_not_shrink_without_error(cluster, trigger):
    """After a lost extension, fstat on the writer's handle keeps its size or fails."""
    path = create_file_at_quota(cluster, 100)
    if trigger == "ended_thread":
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            descriptor = executor.submit(os.open, path, os.O_RDWR).result()
    else:
        descriptor = os.open(path, os.O_RDWR)
    other_descriptor = os.open(path, os.O_RDONLY) if trigger == "failed_handle" else None
    if capture_error(os.pwrite, descriptor, b"lost", 100):
        return
    wait_for_loss(cluster)
    if trigger == "later_handle":
        os.open(path, os.O_RDONLY)
    elif trigger == "failed_handle":
        capture_error(os.pread, other_descriptor, 4, 100)
    if capture_error(os.fstat, descriptor) is None:
        assert os.fstat(descriptor).st_size == 104


@pytest.mark.parametrize("trigger", ["seek_end", "mapping"])
@pytest.mark.xfail(reason="K14: all handles share the size of one kernel inode", strict=False)
def test_old_handle_gets_no_false_end_of_file(cluster, trigger):
    """A read of a lost extension fails on an older handle, whatever a later handle has done."""
    path = create_file_at_quota(cluster, 100)
    output = os.open(cluster.mounts[0] / "output", os.O_WRONLY | os.O_CREAT)
    readers = {read_with_aio: os.open(path, os.O_RDONLY | os.O_DIRECT),
               read_with_copy_file_range: os.open(path, os.O_RDONLY),
               read_with_sendfile: os.open(path, os.O_RDONLY)}
    if capture_error(os.pwrite, os.open(path, os.O_WRONLY), b"x" * 2 * PAGE_SIZE, 100):
        return
    wait_for_loss(cluster)

    def use_later_handle(_):
        descriptor = os.open(path, os.O_RDONLY)
        if trigger == "seek_end":
            os.lseek(descriptor, 0, os.SEEK_END)
        elif trigger == "mapping":
            read_memory(map_file(descriptor, PAGE_SIZE), 100)

    run_workers(use_later_handle, 1)
    byte_counts = {}
    for read, descriptor in readers.items():
        try:
            byte_counts[read.__name__] = read(descriptor, PAGE_SIZE, output)
        except OSError:
            pass
    assert 0 not in byte_counts.values(), f"byte_counts={byte_counts}"


def test_truncation_discards_stores_past_a_quota(cluster):
    path = create_file_at_quota(cluster, 100)
    descriptor = os.open(path, os.O_RDWR)
    os.ftruncate(descriptor, 16 * PAGE_SIZE)
    mapping = mmap.mmap(descriptor, 0)
    mapping[PAGE_SIZE:] = b"x" * 15 * PAGE_SIZE
    os.ftruncate(descriptor, 100)
    os.pwrite(descriptor, b"A", 0)
    os.fsync(descriptor)
