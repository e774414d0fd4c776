"""Overwrites that share a batch with writes past a quota."""

import os
import time

import pytest

from support import KIB, MIB, USER_ID, capture_error, create_file, make_depot_option

MAPPED_SIZE, FILE_SIZE = 64 * KIB, MIB


@pytest.mark.parametrize("refused_offsets", [
    pytest.param([FILE_SIZE], id="extension"),
    pytest.param([2 * MAPPED_SIZE, 3 * MAPPED_SIZE, FILE_SIZE], id="holes"),
    pytest.param(range(2 * MAPPED_SIZE, FILE_SIZE, 16 * KIB), id="many_holes")])
def test_overwrite_is_saved_beside_write_past_quota(cluster, refused_offsets):
    """An overwrite adds no logical bytes, so another handle's EDQUOT does not discard it."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    path = create_file(cluster.mounts[0] / "file", b"s" * MAPPED_SIZE, USER_ID)
    os.truncate(path, FILE_SIZE)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", MAPPED_SIZE)
    time.sleep(2)
    overwriter, extender = os.open(path, os.O_WRONLY), os.open(path, os.O_WRONLY)
    os.pwrite(overwriter, b"new!", 0)
    for offset in refused_offsets:
        capture_error(os.pwrite, extender, b"x", offset)
    assert capture_error(os.fsync, extender) == "EDQUOT"
    expected = b"new!".ljust(MAPPED_SIZE, b"s").ljust(FILE_SIZE, b"\0")
    is_saved = (cluster.mounts[1] / "file").read_bytes() == expected
    assert is_saved


def test_many_overwrites_are_saved_beside_adjacent_extension(cluster):
    """The overwrites are saved, even if they take more than one commit."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    path = create_file(cluster.mounts[0] / "file", b"", USER_ID)
    descriptor = os.open(path, os.O_WRONLY)
    for offset in range(1, 5000, 2):
        os.pwrite(descriptor, b"s", offset)
    os.fsync(descriptor)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", 2500)
    time.sleep(2)
    for offset in range(1, 5000, 2):
        os.pwrite(descriptor, b"N", offset)
    os.pwrite(descriptor, b"N", 5000)
    assert capture_error(os.fsync, descriptor) == "EDQUOT"
    is_saved = (cluster.mounts[1] / "file").read_bytes() == b"\0N" * 2500
    assert is_saved


def test_refused_write_is_not_torn(cluster):
    """A write that covers saved bytes and a hole is dropped whole, unlike its neighbor."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    path = create_file(cluster.mounts[0] / "file", b"saved bytes", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", 11)
    time.sleep(2)
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, b"S", 0)
    os.pwrite(descriptor, b"x" * 20, 1)
    assert capture_error(os.fsync, descriptor) == "EDQUOT"
    assert (cluster.mounts[1] / "file").read_bytes() == b"Saved bytes"
