"""AIO and io_uring with one request in flight, during which the thread can make other calls."""

import ctypes
import mmap
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache

from harness.history.system_calls import (IOCB_CMD_PREAD, IOCB_CMD_PWRITE, call_libc,
                                          submit_aio_request, wait_for_aio_result)

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
IORING_OFF_SQES, IORING_ENTER_GETEVENTS = 0x10000000, 1
IORING_OP_READ, IORING_OP_WRITE = 22, 23
SUBMISSION_STRUCT = struct.Struct("B3xiQQII32x")  # opcode, descriptor, offset, address, size, flags
COMPLETION_STRUCT = struct.Struct("8xi4x")  # result


class Queue:
    def submit_request(self, is_write: bool, descriptor: int, address: int, length: int,
                       offset: int, flags: int) -> None:
        raise NotImplementedError

    def wait_for_result(self) -> int:
        """Return the number of bytes transferred, or the negated errno."""
        raise NotImplementedError

    @contextmanager
    def start_transfer(self, is_write: bool, descriptor: int, data: bytearray, offset: int,
                       flags: int = 0) -> Iterator[None]:
        """Write or read `data` during the enclosed block, then cut it to the transferred length."""
        buffer = ctypes.create_string_buffer(bytes(data))
        self.submit_request(is_write, descriptor, ctypes.addressof(buffer), len(data), offset,
                            flags)
        try:
            yield
        finally:
            count = self.wait_for_result()
        if count < 0:
            raise OSError(-count, f"transfer of length={len(data)} at offset={offset} failed")
        data[:] = buffer.raw[:count]

    def read_bytes(self, descriptor: int, length: int, offset: int) -> bytes:
        """Like os.pread."""
        data = bytearray(length)
        with self.start_transfer(False, descriptor, data, offset):
            pass
        return bytes(data)

    def write_bytes(self, descriptor: int, data: bytes, offset: int) -> int:
        """Like os.pwrite."""
        written_data = bytearray(data)
        while True:
            with suppress(InterruptedError):
                with self.start_transfer(True, descriptor, written_data, offset):
                    pass
                return len(written_data)


class AioQueue(Queue):
    def submit_request(self, is_write: bool, descriptor: int, address: int, length: int,
                       offset: int, flags: int) -> None:
        submit_aio_request(IOCB_CMD_PWRITE if is_write else IOCB_CMD_PREAD, descriptor, address,
                           length, offset, flags)

    def wait_for_result(self) -> int:
        return wait_for_aio_result()


class UringQueue(Queue):
    def __init__(self) -> None:
        parameters = (ctypes.c_uint32 * 30)()  # struct io_uring_params
        self.descriptor = call_libc("syscall", SYS_IO_URING_SETUP, 1, parameters)
        self.rings = memoryview(mmap.mmap(self.descriptor, mmap.PAGESIZE))
        self.counters = self.rings.cast("I")
        self.submission_tail_index, self.completion_head_index, self.completion_tail_index = (
            parameters[index] // 4 for index in (11, 20, 21))
        self.completions_offset = parameters[25]
        self.submission = mmap.mmap(self.descriptor, SUBMISSION_STRUCT.size, offset=IORING_OFF_SQES)

    def submit_request(self, is_write: bool, descriptor: int, address: int, length: int,
                       offset: int, flags: int) -> None:
        self.submission[:] = SUBMISSION_STRUCT.pack(IORING_OP_WRITE if is_write else IORING_OP_READ,
                                                    descriptor, offset, address, length, flags)
        self.counters[self.submission_tail_index] += 1
        call_libc("syscall", SYS_IO_URING_ENTER, self.descriptor, 1, 0, 0, 0, 0)

    def wait_for_result(self) -> int:
        head = self.counters[self.completion_head_index]
        while self.counters[self.completion_tail_index] == head:
            with suppress(InterruptedError):
                call_libc("syscall", SYS_IO_URING_ENTER, self.descriptor, 0, 1,
                          IORING_ENTER_GETEVENTS, 0, 0)
        # A ring with one submission entry has two completion entries.
        result: int = COMPLETION_STRUCT.unpack_from(
            self.rings, self.completions_offset + head % 2 * COMPLETION_STRUCT.size)[0]
        self.counters[self.completion_head_index] += 1
        return result


QUEUE_TYPES = {"aio": AioQueue, "io_uring": UringQueue}


@cache
def get_process_queue(interface: str, _process_id: int) -> Queue:
    return QUEUE_TYPES[interface]()


def get_queue(interface: str) -> Queue:
    """Return this process's queue for `interface`, a key of QUEUE_TYPES."""
    return get_process_queue(interface, os.getpid())
