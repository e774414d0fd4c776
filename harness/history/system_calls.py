"""System calls that `os` lacks, and the ways to read a file. All report failure as OSError."""

import ctypes
import errno
import fcntl
import mmap
import os
import re
import struct
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from typing import BinaryIO

from harness.kernel import HAS_SHARED_MAPPINGS, READ_MAPPING_FLAGS

READ_SIZE = 4 << 20
FALLOC_FL_KEEP_SIZE = 0x01
FALLOC_FL_PUNCH_HOLE = 0x02
FALLOC_FL_ZERO_RANGE = 0x10
MS_SYNC = 4
RWF_NOAPPEND = 0x20
RENAME_EXCHANGE = 2
UTIME_OMIT = (1 << 30) - 2
IOCB_STRUCT = struct.Struct("16xHhIQQq16x")  # command, priority, descriptor, address, size, offset
IOCB_FLAGS_OFFSET = 12
IOCB_CMD_PREAD = 0
IOCB_CMD_PWRITE = 1
UNMAPPED_ADDRESS = 4096
AIO_SYSTEM_CALLS = {
    "x86_64": {"io_setup": 206, "io_destroy": 207, "io_getevents": 208, "io_submit": 209},
    "aarch64": {"io_setup": 0, "io_destroy": 1, "io_getevents": 4, "io_submit": 2}}
FLOCK_STRUCT = struct.Struct("hhqqi4x")  # type, whence, start, length, process ID
LOCK_TYPES = {"shared": (fcntl.F_RDLCK, fcntl.LOCK_SH), "exclusive": (fcntl.F_WRLCK, fcntl.LOCK_EX),
              "none": (fcntl.F_UNLCK, fcntl.LOCK_UN)}
LOCK_COMMANDS = {"fcntl": (fcntl.F_SETLK, fcntl.F_SETLKW),
                 "ofd": (fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW)}
LIBC = ctypes.CDLL(None, use_errno=True)


def call_libc(name: str, *arguments: object) -> int:
    function = LIBC[name]
    function.restype = ctypes.c_long if name == "mmap" else ctypes.c_int
    result: int = function(*(ctypes.c_long(argument) if isinstance(argument, int) else argument
                             for argument in arguments))
    if result == -1:
        raise OSError(ctypes.get_errno(), f"{name}{arguments} failed")
    return result


def set_lock(descriptor: int, family: str, mode: str, offset: int, length: int,
             blocking: bool = False) -> None:
    """`family` is "fcntl", "ofd" or "flock", which ignores the range."""
    record_type, flock_type = LOCK_TYPES[mode]
    if family == "flock":
        fcntl.flock(descriptor, flock_type | (0 if blocking else fcntl.LOCK_NB))
    else:
        fcntl.fcntl(descriptor, LOCK_COMMANDS[family][blocking],
                    FLOCK_STRUCT.pack(record_type, os.SEEK_SET, offset, length, 0))


def set_atime(descriptor: int, seconds: int) -> None:
    call_libc("futimens", descriptor, struct.pack("4q", seconds, 0, 0, UTIME_OMIT))


def exchange_names(source: str, target: str, src_dir_fd: int, dst_dir_fd: int) -> None:
    """Has the signature of os.rename."""
    call_libc("renameat2", src_dir_fd, os.fsencode(source), dst_dir_fd, os.fsencode(target),
              RENAME_EXCHANGE)


def encode_acl_entries(entries: Iterable[tuple[int, int, int]]) -> bytes:
    """Encode (tag, permissions, ID) entries as a system.posix_acl_* value."""
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def read_optional_xattr(file: int | str, name: str) -> bytes | None:
    try:
        return os.getxattr(file, name)
    except OSError as error:
        if error.errno != errno.ENODATA:
            raise
        return None


def get_mount_id(descriptor: int) -> int:
    """The ID tells a mount from its successor for as long as `descriptor` is open."""
    with open(f"/proc/self/fdinfo/{descriptor}") as file:
        return int(re.findall(r"mnt_id:\s+(\d+)", file.read())[0])


def call_aio(name: str, *arguments: object) -> None:
    call_libc("syscall", AIO_SYSTEM_CALLS[os.uname().machine][name], *arguments)


@cache
def get_aio_context() -> int:
    """One for each process, because io_destroy waits for an RCU grace period."""
    context = ctypes.c_long()
    call_aio("io_setup", 1, ctypes.byref(context))
    return context.value


def submit_aio_request(command: int, descriptor: int, address: int, length: int, offset: int,
                       flags: int = 0) -> None:
    request = ctypes.create_string_buffer(
        IOCB_STRUCT.pack(command, 0, descriptor, address, length, offset))
    struct.pack_into("I", request, IOCB_FLAGS_OFFSET, flags)
    call_aio("io_submit", get_aio_context(), 1, struct.pack("P", ctypes.addressof(request)))


def wait_for_aio_result() -> int:
    """Return the number of bytes transferred, or the negated errno."""
    event = (ctypes.c_int64 * 4)()
    while True:
        with suppress(InterruptedError):  # On any file system, a signal ends this wait.
            call_aio("io_getevents", get_aio_context(), 1, 1, event, None)
            return int(event[2])


def transfer_asynchronously(command: int, descriptor: int, address: int, length: int,
                            offset: int) -> int:
    submit_aio_request(command, descriptor, address, length, offset)
    return wait_for_aio_result()


def read_asynchronously(descriptor: int, length: int, offset: int) -> bytes:
    """Like os.pread, through AIO."""
    buffer = ctypes.create_string_buffer(length)
    count = transfer_asynchronously(IOCB_CMD_PREAD, descriptor, ctypes.addressof(buffer), length,
                                    offset)
    if count < 0:
        raise OSError(-count, f"AIO read of length={length} at offset={offset} failed")
    return buffer.raw[:count]


def write_asynchronously(descriptor: int, data: bytes, offset: int) -> int:
    """Like os.pwrite, through AIO."""
    buffer = ctypes.create_string_buffer(data)
    count = transfer_asynchronously(IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer),
                                    len(data), offset)
    if count < 0:
        raise OSError(-count, f"AIO write of length={len(data)} at offset={offset} failed")
    return count


def write_with_flags(descriptor: int, data: bytes, offset: int, flags: int) -> int:
    return os.pwritev(descriptor, [data], offset, flags)


def append_from_unmapped_address(descriptor: int) -> None:
    """Return if an AIO write on `descriptor`, which has O_APPEND, fails with EFAULT."""
    count = transfer_asynchronously(IOCB_CMD_PWRITE, descriptor, UNMAPPED_ADDRESS, 100, 0)
    if count != -errno.EFAULT:
        raise OSError(-count, f"AIO write from an unmapped address returned count={count}")


def read_range(descriptor: int, offset: int, length: float,
               read: Callable[[int, int, int], bytes] = os.pread) -> bytes:
    """Read until `length` bytes or the end of the file; a short read alone proves neither."""
    chunks = []
    while length and (chunk := read(descriptor, int(min(length, READ_SIZE)), offset)):
        chunks.append(chunk)
        offset += len(chunk)
        length -= len(chunk)
    return b"".join(chunks)


def write_fully(descriptor: int, data: bytes, offset: int,
                write: Callable[[int, bytes, int], int] = os.pwrite) -> None:
    if write(descriptor, data, offset) != len(data):
        raise OSError(errno.EIO, f"short write of length={len(data)} at offset={offset}")


@contextmanager
def open_memory_file() -> Iterator[BinaryIO]:
    with open(os.memfd_create("history"), "r+b", buffering=0) as file:
        yield file


def read_with_sendfile(descriptor: int, length: int, offset: int) -> bytes:
    """Like os.pread."""
    with open_memory_file() as file:
        return os.pread(file.fileno(), os.sendfile(file.fileno(), descriptor, offset, length), 0)


class Mapping:
    """A shared mapping that may extend past the end of the file. The kernel copies its bytes, so
    a failed page fault is EFAULT instead of SIGBUS. Unlike `mmap.mmap`, it neither refreshes the
    size nor duplicates the descriptor, whose close would release fcntl locks.

    It is private and read-only where the kernel refuses shared mappings.
    """

    def __init__(self, descriptor: int, length: int, writable: bool) -> None:
        self.length = length
        protection = mmap.PROT_READ | mmap.PROT_WRITE * (writable and HAS_SHARED_MAPPINGS)
        self.address = call_libc("mmap", 0, length, protection, READ_MAPPING_FLAGS, descriptor, 0)

    def get_view(self, offset: int, length: int) -> memoryview:
        return memoryview((ctypes.c_char * length).from_address(self.address + offset))

    def read_range(self, offset: int, length: int) -> bytes:
        """Return the bytes before the first page that cannot be read."""
        with open_memory_file() as file:
            try:
                while (count := file.tell()) < length:
                    file.write(self.get_view(offset + count, length - count))
            except OSError as error:
                if error.errno != errno.EFAULT:
                    raise
            return read_range(file.fileno(), 0, file.tell())

    def write_range(self, data: bytes, offset: int) -> None:
        with open_memory_file() as file:
            file.write(data)
            self.fill_range(file.fileno(), offset, len(data))

    def fill_range(self, source: int, offset: int, length: int) -> None:
        """Read the first `length` bytes of descriptor `source` into the mapping."""
        if os.preadv(source, [self.get_view(offset, length)], 0) != length:
            raise OSError(errno.EFAULT, f"short store of length={length} at offset={offset}")

    def sync_pages(self) -> None:
        call_libc("msync", self.address, self.length, MS_SYNC)

    def unmap_pages(self) -> None:
        call_libc("munmap", self.address, self.length)
