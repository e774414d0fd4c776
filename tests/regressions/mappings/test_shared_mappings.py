"""Shared mappings that are used together with other system calls on one mount."""

import fcntl
import mmap
import os
import random
import signal
import struct
import time

import pytest

from support import KIB, MIB, check_precondition, make_content, make_depot_option

PAGE_SIZE = mmap.PAGESIZE


@pytest.mark.parametrize("is_direct", [True, False], ids=["read-into-mapping", "control"])
def test_read_into_mapping_is_saved(cluster, is_direct):
    """Bytes that read(2) has put into a shared mapping are in the file after msync and fsync."""
    cluster.create(make_depot_option(ssd=4, capacity=9), mount_count=2)
    size, chunk_size = 24 * MIB, 64 * KIB
    content = make_content("source", size)
    (cluster.mounts[1] / "source").write_bytes(content)
    cluster.run_exnode("migrate", "source", "--policy", "capacity", "--wait")
    chunk_offsets = list(range(0, size, chunk_size))
    random.Random(1).shuffle(chunk_offsets)
    for attempt in range(3):
        # O_DIRECT makes the reads of later attempts wait for a depot, as those of the first do.
        source = os.open(cluster.mounts[0] / "source", os.O_RDONLY | (attempt and os.O_DIRECT))
        target = os.open(cluster.mounts[0] / "target", os.O_RDWR | os.O_CREAT | os.O_EXCL)
        os.ftruncate(target, size)
        with mmap.mmap(target, size) as mapping, memoryview(mapping) as view:
            for offset in chunk_offsets:
                if is_direct:
                    length = os.preadv(source, [view[offset:offset + chunk_size]], offset)
                    check_precondition(length == chunk_size, f"preadv returned length={length}")
                else:
                    view[offset:offset + chunk_size] = os.pread(source, chunk_size, offset)
                mapping.flush(offset, chunk_size)
        os.fsync(target)
        os.close(target)
        os.close(source)
        saved = (cluster.mounts[1] / "target").read_bytes()
        wrong_offsets = [offset for offset in range(0, size, PAGE_SIZE)
                         if saved[offset:offset + PAGE_SIZE] != content[offset:offset + PAGE_SIZE]]
        zero_count = sum(not any(saved[offset:offset + PAGE_SIZE]) for offset in wrong_offsets)
        wrong_count = len(wrong_offsets)
        assert wrong_count == 0, (
            f"attempt={attempt}: {wrong_count} pages differ, of which {zero_count} are zeros; "
            f"first offsets={wrong_offsets[:3]}")
        os.unlink(cluster.mounts[0] / "target")


@pytest.mark.parametrize("is_mapped", [True, False], ids=["mapped-header", "control"])
def test_mapped_store_keeps_write_of_same_mount(cluster, is_mapped):
    """A store to bytes 0-7 does not undo a synced pwrite of the same mount to other bytes."""
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    offsets = range(64, PAGE_SIZE, 8)
    for attempt in range(8):
        path = cluster.mounts[0] / f"file{attempt}"
        path.write_bytes(bytes(PAGE_SIZE))
        descriptor = os.open(path, os.O_RDWR)
        if (pid := os.fork()) == 0:
            try:
                header = mmap.mmap(descriptor, PAGE_SIZE)
                while True:
                    timestamp = struct.pack("Q", time.time_ns())
                    if is_mapped:
                        header[:8] = timestamp
                    else:
                        os.pwrite(descriptor, timestamp, 0)
            finally:
                os._exit(1)
        for offset in offsets:
            os.pwrite(descriptor, struct.pack("Q", offset), offset)
            os.fsync(descriptor)
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        os.close(descriptor)
        saved = path.read_bytes()
        lost_count = sum(struct.unpack_from("Q", saved, offset)[0] != offset for offset in offsets)
        assert lost_count == 0, (
            f"attempt={attempt}: {lost_count} of {len(offsets)} synced writes were undone")


@pytest.mark.parametrize("mount_index", [1, 0], ids=["two-mounts", "control"])
def test_dirty_page_does_not_undo_truncation(cluster, mount_index):
    """A store from before a truncation does not extend the file again."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    (cluster.mounts[0] / "file").write_bytes(make_content("old", MIB))
    mapping = mmap.mmap(os.open(cluster.mounts[0] / "file", os.O_RDWR), MIB)
    writer = os.open(cluster.mounts[mount_index] / "file", os.O_RDWR)
    time.sleep(1)
    mapping[-1] = 1
    os.ftruncate(writer, 0)
    os.pwrite(writer, b"new", 0)
    os.fsync(writer)
    time.sleep(3)
    size = os.fstat(writer).st_size
    assert size == 3, f"size={size}, expected 3"


@pytest.mark.parametrize("extension", ["pwrite", "fallocate", "control"])
def test_locked_store_keeps_remote_locked_write(cluster, extension):
    """A locked store saves only its own range, also after its mount has extended the file."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    for attempt in range(5):
        paths = [mount / f"file{attempt}" for mount in cluster.mounts]
        paths[0].write_bytes(bytes(8))
        first, second = (os.open(path, os.O_RDWR) for path in paths)
        header = mmap.mmap(first, 8)
        fcntl.lockf(first, fcntl.LOCK_EX, 8, 0)
        record_count = header[0]
        if extension == "pwrite":
            os.pwrite(first, b"record", 2 * PAGE_SIZE)
        elif extension == "fallocate":
            os.posix_fallocate(first, 0, PAGE_SIZE)
        header[0] = record_count + 1
        fcntl.lockf(second, fcntl.LOCK_EX, 8, 8)
        os.pwrite(second, b"mount 1.", 8)
        os.fsync(second)
        fcntl.lockf(second, fcntl.LOCK_UN, 8, 8)
        fcntl.lockf(first, fcntl.LOCK_UN, 8, 0)
        saved = os.pread(second, 8, 8)
        assert saved == b"mount 1.", f"attempt={attempt}: saved={saved}"
