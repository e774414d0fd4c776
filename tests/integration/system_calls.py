"""Linux system calls and encodings that the os module lacks."""

import ctypes
import fcntl
import os
import struct
from contextlib import contextmanager

from harness.history.system_calls import (IOCB_CMD_PWRITE, IOCB_STRUCT, call_aio,
                                          transfer_asynchronously)
from harness.history.system_calls import encode_acl_entries  # noqa: F401

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2
FLOCK_FORMAT = "hhqqi4x"


def call_libc(name, *arguments):
    if getattr(LIBC, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), name)


def rename_with_flags(source, target, flags):
    call_libc("renameat2", AT_FDCWD, os.fsencode(source), AT_FDCWD, os.fsencode(target), flags)


def allocate_range(descriptor, mode, offset, length):
    call_libc("fallocate", descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length))


def write_asynchronously(descriptor, address, size):
    """Write at offset 0 with one AIO request; return the size written, or the negated errno."""
    return transfer_asynchronously(IOCB_CMD_PWRITE, descriptor, address, size, 0)


@contextmanager
def submit_writes(descriptor, data, count):
    """Submit `count` consecutive AIO writes of `data`, and wait for them after the block."""
    context, buffer = ctypes.c_long(), ctypes.create_string_buffer(data)
    call_aio("io_setup", count, ctypes.byref(context))
    try:
        for index in range(count):
            request = ctypes.create_string_buffer(IOCB_STRUCT.pack(
                IOCB_CMD_PWRITE, 0, descriptor, ctypes.addressof(buffer), len(data),
                index * len(data)))
            call_aio("io_submit", context, 1, struct.pack("P", ctypes.addressof(request)))
        yield
    finally:
        call_aio("io_destroy", context)


def request_lock(descriptor, command, lock_type, start, length):
    """Call fcntl with a byte-range lock; return the type, start and length that it reports."""
    request = struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, start, length, 0)
    lock_type, _, start, length, _ = struct.unpack(FLOCK_FORMAT,
                                                   fcntl.fcntl(descriptor, command, request))
    return lock_type, start, length
