"""A mapping of a file that another mount extends while this mount has a call in progress."""

import collections
import ctypes
import mmap
import os
import signal
import time

import pytest

from support import check_precondition, libc, make_depot_option

RUN_SECONDS = 30
RECORD_SIZE = 16
MS_SYNC = 4


def allocate_first_byte(path, descriptor):
    os.posix_fallocate(descriptor, 0, 1)


def link_and_unlink(path, descriptor):
    os.link(path, f"{path}.link")
    os.unlink(f"{path}.link")


def map_second_page(descriptor):
    """Unlike the mmap module, maps the whole page of a file that ends within it."""
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, ctypes.c_size_t(mmap.PAGESIZE), mmap.PROT_READ | mmap.PROT_WRITE,
                        mmap.MAP_SHARED, descriptor, ctypes.c_long(mmap.PAGESIZE))
    check_precondition(address != ctypes.c_void_p(-1).value, "mmap failed")
    return (ctypes.c_char * mmap.PAGESIZE).from_address(address)


def append_and_acknowledge(writer, page, counts):
    """Appends records through `writer`, and reads and overwrites each through `page`."""
    for begin in range(RECORD_SIZE, mmap.PAGESIZE, RECORD_SIZE):
        end, file_offset = begin + RECORD_SIZE, mmap.PAGESIZE + begin
        os.pwrite(writer, b"w" * RECORD_SIZE, file_offset)
        os.fsync(writer)
        counts["records"] += 1
        counts["stale_reads"] += page[begin:end] != b"w" * RECORD_SIZE
        page[begin:end] = b"a" * RECORD_SIZE
        check_precondition(libc.msync(page, mmap.PAGESIZE, MS_SYNC) == 0, "msync failed")
        counts["lost_stores"] += os.pread(writer, RECORD_SIZE, file_offset) != b"a" * RECORD_SIZE
        if counts["lost_stores"] >= 10:
            return


@pytest.mark.parametrize("concurrent_call", [allocate_first_byte, link_and_unlink],
                         ids=["fallocate", "link"])
def test_mapping_covers_synced_extension(cluster, concurrent_call):
    """After another mount's fsync, a mapping shows the new bytes, and msync saves stores there."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    counts = collections.Counter()
    deadline = time.monotonic() + RUN_SECONDS
    while time.monotonic() < deadline:
        name = f"file{counts['records']}"
        path = cluster.mounts[0] / name
        path.write_bytes(bytes(mmap.PAGESIZE + RECORD_SIZE))
        descriptor = os.open(path, os.O_RDWR)
        if (pid := os.fork()) == 0:
            try:
                while True:
                    concurrent_call(path, descriptor)
            finally:
                os._exit(1)
        writer = os.open(cluster.mounts[1] / name, os.O_RDWR)
        append_and_acknowledge(writer, map_second_page(descriptor), counts)
        os.kill(pid, signal.SIGKILL)
        check_precondition(os.WIFSIGNALED(os.waitpid(pid, 0)[1]), "concurrent_call failed")
        failure_count = counts["stale_reads"] + counts["lost_stores"]
        assert failure_count == 0, f"counts={dict(counts)}"
