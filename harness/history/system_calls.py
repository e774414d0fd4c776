"""System calls that `os` lacks, and the ways to read a file. All report failure as OSError."""

import ctypes
import errno
import fcntl
import mmap
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from typing import BinaryIO

READ_SIZE = 4 << 20
FALLOC_FL_KEEP_SIZE = 0x01
FALLOC_FL_PUNCH_HOLE = 0x02
FALLOC_FL_ZERO_RANGE = 0x10
MS_SYNC = 4
FLOCK_STRUCT = struct.Struct("hhqqi4x")  # type, whence, start, length, process ID
LOCK_TYPES = {"shared": (fcntl.F_RDLCK, fcntl.LOCK_SH), "exclusive": (fcntl.F_WRLCK, fcntl.LOCK_EX),
              "none": (fcntl.F_UNLCK, fcntl.LOCK_UN)}
LOCK_COMMANDS = {"fcntl": (fcntl.F_SETLK, fcntl.F_SETLKW),
                 "ofd": (fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW)}
LIBC = ctypes.CDLL(None, use_errno=True)


def call_libc(name: str, *arguments: int) -> int:
    function = LIBC[name]
    function.restype = ctypes.c_long if name == "mmap" else ctypes.c_int
    result: int = function(*map(ctypes.c_long, arguments))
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


def read_range(descriptor: int, offset: int, length: float) -> bytes:
    """Read until `length` bytes or the end of the file; a short read alone proves neither."""
    chunks = []
    while length and (chunk := os.pread(descriptor, int(min(length, READ_SIZE)), offset)):
        chunks.append(chunk)
        offset += len(chunk)
        length -= len(chunk)
    return b"".join(chunks)


def write_fully(descriptor: int, data: bytes, offset: int) -> None:
    if os.pwrite(descriptor, data, offset) != len(data):
        raise OSError(errno.EIO, f"short write of length={len(data)} at offset={offset}")


@contextmanager
def open_memory_file() -> Iterator[BinaryIO]:
    with open(os.memfd_create("history"), "r+b", buffering=0) as file:
        yield file


def send_range(descriptor: int, offset: int, length: float) -> bytes:
    """Like read_range, through sendfile."""
    with open_memory_file() as file:
        while length and (count := os.sendfile(file.fileno(), descriptor, offset,
                                               int(min(length, READ_SIZE)))):
            offset += count
            length -= count
        file.seek(0)
        return file.read()


class Mapping:
    """A shared mapping that may extend past the end of the file. The kernel copies its bytes, so
    a failed page fault is EFAULT instead of SIGBUS. Unlike `mmap.mmap`, it neither refreshes the
    size nor duplicates the descriptor, whose close would release fcntl locks."""

    def __init__(self, descriptor: int, length: int, writable: bool) -> None:
        self.length = length
        self.address = call_libc("mmap", 0, length, mmap.PROT_READ | mmap.PROT_WRITE * writable,
                                 mmap.MAP_SHARED, descriptor, 0)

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
        """Store `data`, and return once msync has saved it."""
        with open_memory_file() as file:
            file.write(data)
            if os.preadv(file.fileno(), [self.get_view(offset, len(data))], 0) != len(data):
                raise OSError(errno.EFAULT, f"short store of length={len(data)} at offset={offset}")
        call_libc("msync", self.address, self.length, MS_SYNC)

    def unmap_pages(self) -> None:
        call_libc("munmap", self.address, self.length)
