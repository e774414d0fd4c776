"""Stores in pages whose copies the mount has forgotten."""

import fcntl
import mmap
import os

import pytest

from support import MIB, capture_error, make_depot_option

PAGE_SIZE, FILE_SIZE = mmap.PAGESIZE, 48 * MIB


def open_shared_file(cluster, has_spill_file=False):
    """Returns a descriptor of one file on each of two mounts, which keep 16 MiB of copies."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    os.environ["TMPDIR"] = str(cluster.directory / ("" if has_spill_file else "absent"))
    for name in "mount0", "mount1":
        cluster.stop_processes(name)
        with open(cluster.get_config_path(name), "a") as config_file:
            config_file.write("\ndirty_limit = '32MiB'\n")
        cluster.start_process(name)
    descriptors = [os.open(mount / "file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts]
    os.ftruncate(descriptors[0], FILE_SIZE)
    return descriptors


def forget_first_copies(mapping):
    assert mapping.find(b"X") == -1


def test_adjacent_locked_ranges_keep_their_stores(cluster):
    descriptors = open_shared_file(cluster)
    mappings = [mmap.mmap(descriptor, 0) for descriptor in descriptors]
    for index, value in enumerate([b"A", b"B"]):
        fcntl.lockf(descriptors[index], fcntl.LOCK_EX, 1000, index * 1000)
        mappings[index][index * 1000:(index + 1) * 1000] = value * 1000
    forget_first_copies(mappings[1])
    for mapping in mappings:
        mapping.flush()
    assert os.pread(descriptors[0], 2000, 0) == b"A" * 1000 + b"B" * 1000


@pytest.mark.parametrize("allows_error", [True, pytest.param(False, marks=pytest.mark.xfail(
    reason="G4: without a spill file, interleaved stores cannot be told apart", strict=False))])
def test_interleaved_stores_are_saved(cluster, allows_error):
    descriptors = open_shared_file(cluster)
    first, second = (mmap.mmap(descriptor, 0) for descriptor in descriptors)
    first[0:4:2], second[1:4:2] = b"AA", b"BB"
    forget_first_copies(second)
    first.flush()
    error = capture_error(second.flush)
    content = os.pread(descriptors[0], 4, 0)
    assert content == b"ABAB" or (allows_error and (error, content) == ("EIO", b"A\0A\0"))


@pytest.mark.parametrize("observer", ["read_only_close", "truncation"])
def test_close_reports_lost_stores(cluster, observer):
    """The kernel reports a failed write-back only once, to any process's close or read."""
    descriptors = open_shared_file(cluster)
    first, second = (mmap.mmap(descriptor, 0) for descriptor in descriptors)
    first[0:4:2], second[1:4:2] = b"AA", b"BB"
    forget_first_copies(second)
    first.flush()
    if observer == "truncation":
        os.ftruncate(descriptors[1], FILE_SIZE)
    else:
        capture_error(os.close, os.open(cluster.mounts[1] / "file", os.O_RDONLY))
    error = capture_error(os.close, descriptors[1])
    assert (error, os.pread(descriptors[0], 4, 0)) in [(None, b"ABAB"), ("EIO", b"A\0A\0")]


@pytest.mark.parametrize("initial_byte", [b"\0", b"o"], ids=["zeros", "nonzero"])
def test_spilled_copies_separate_interleaved_stores(cluster, initial_byte):
    descriptors = open_shared_file(cluster, has_spill_file=True)
    (cluster.mounts[0] / "file").write_bytes(initial_byte * FILE_SIZE)
    first, second = (mmap.mmap(descriptor, 0) for descriptor in descriptors)
    offsets = range(0, FILE_SIZE, MIB + PAGE_SIZE)
    for offset in offsets:
        first[offset:offset + 4:2], second[offset + 1:offset + 4:2] = b"AA", b"BB"
    forget_first_copies(second)
    first.flush()
    second.flush()
    assert {os.pread(descriptors[0], 5, offset) for offset in offsets} == {b"ABAB" + initial_byte}


def test_small_mapping_keeps_its_copies(cluster):
    large_mapping = mmap.mmap(open_shared_file(cluster)[1], 0)
    (cluster.mounts[0] / "small").write_bytes(bytes(4))
    first, second = (mmap.mmap(os.open(mount / "small", os.O_RDWR), 0) for mount in cluster.mounts)
    first[0::2], second[1::2] = b"AA", b"BB"
    forget_first_copies(large_mapping)
    first.flush()
    second.flush()
    assert first[:] == b"ABAB"


def test_stores_survive_a_remote_extension(cluster):
    first, second = open_shared_file(cluster)
    mapping = mmap.mmap(first, 0)
    mapping[:MIB] = b"S" * MIB
    forget_first_copies(mapping)
    os.pwrite(second, b"remote", FILE_SIZE)
    os.fsync(second)
    mapping.flush()
    assert os.pread(second, MIB, 0).count(b"S") == MIB


@pytest.mark.parametrize("truncating_mount", [0, 1])
def test_truncation_keeps_the_stores_before_it(cluster, truncating_mount):
    descriptors = open_shared_file(cluster)
    os.pwrite(descriptors[0], b"o" * PAGE_SIZE, 0)
    os.fsync(descriptors[0])
    mapping = mmap.mmap(descriptors[0], 0)
    mapping[100:300] = b"S" * 200
    forget_first_copies(mapping)
    os.ftruncate(descriptors[truncating_mount], 200)
    os.fsync(descriptors[0])
    assert os.pread(descriptors[1], PAGE_SIZE, 0) == b"o" * 100 + b"S" * 100
