"""Large direct transfers to and from one file: the limit of a host's disk."""

import mmap
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TRANSFER_SIZE = 4 << 20
QUEUE_DEPTH = 4


def transfer_file(path: Path, mebibytes: int, is_write: bool) -> int:
    """Write and sync `path`, or read it; return the byte count."""
    offsets = range(0, mebibytes << 20, TRANSFER_SIZE)
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT, 0o600)
    transfer = os.pwritev if is_write else os.preadv
    try:
        with (mmap.mmap(-1, TRANSFER_SIZE) as buffer,  # Aligned, as O_DIRECT requires.
              ThreadPoolExecutor(QUEUE_DEPTH) as executor):
            buffer.write(os.urandom(TRANSFER_SIZE))
            os.posix_fallocate(descriptor, 0, len(offsets) * TRANSFER_SIZE)
            byte_count = sum(executor.map(lambda offset: transfer(descriptor, [buffer], offset),
                                          offsets))
        os.fsync(descriptor)
        return byte_count
    finally:
        os.close(descriptor)
