"""Linux system calls and encodings that the os module lacks."""

import ctypes
import fcntl
import os
import struct

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2
FLOCK_FORMAT = "hhqqi4x"
IOCB_CMD_PWRITE = 1
# io_setup, io_destroy, io_getevents and io_submit.
AIO_SYSTEM_CALLS = {"x86_64": (206, 207, 208, 209), "aarch64": (0, 1, 4, 2)}


def call_libc(name, *arguments):
    if getattr(LIBC, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), name)


def rename_with_flags(source, target, flags):
    call_libc("renameat2", AT_FDCWD, os.fsencode(source), AT_FDCWD, os.fsencode(target), flags)


def allocate_range(descriptor, mode, offset, length):
    call_libc("fallocate", descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length))


def write_asynchronously(descriptor, address, size):
    """Write at offset 0 with one AIO request; return the size written, or the negated errno."""
    setup, destroy, get_events, submit = AIO_SYSTEM_CALLS[os.uname().machine]
    context = ctypes.c_ulong()
    call_libc("syscall", setup, 1, ctypes.byref(context))
    request = ctypes.create_string_buffer(
        struct.pack("16xHhIQQ24x", IOCB_CMD_PWRITE, 0, descriptor, address, size))
    event = (ctypes.c_int64 * 4)()
    count = ctypes.c_long(1)
    requests = (ctypes.c_void_p * 1)(ctypes.addressof(request))
    assert LIBC.syscall(submit, context, count, requests) == 1
    assert LIBC.syscall(get_events, context, count, count, event, None) == 1
    call_libc("syscall", destroy, context)
    return event[2]


def request_lock(descriptor, command, lock_type, start, length):
    """Call fcntl with a byte-range lock; return the type, start and length that it reports."""
    request = struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, start, length, 0)
    lock_type, _, start, length, _ = struct.unpack(FLOCK_FORMAT,
                                                   fcntl.fcntl(descriptor, command, request))
    return lock_type, start, length


def encode_acl_entries(entries):
    """Encode (tag, permissions, ID) entries as a system.posix_acl_* value."""
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
