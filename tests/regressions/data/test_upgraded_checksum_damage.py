"""A damaged stored checksum in an allocation that a released program wrote."""

import os

import pytest

from harness.cluster import get_released_program
from support import MIB, capture_error, make_content, make_depot_option

FILE_MIB = 16


def invert_byte(path, offset):
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)


@pytest.mark.upgrade
def test_damaged_checksums_of_different_blocks_lose_nothing(cluster):
    """Each copy has one damaged block checksum, so each block has at least two intact copies."""
    current_binary, cluster.binary = cluster.binary, get_released_program(2)
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    (cluster.mounts[0] / "file").write_bytes(make_content("file", FILE_MIB * MIB))
    segments = cluster.query_json("show", "file")["segments"]
    segment = max(segments, key=lambda entry: entry["length"])
    cluster.stop()
    for index, fragment in enumerate(segment["fragments"], 1):
        directory = cluster.get_data_directory(fragment["depot"]) / "allocations"
        invert_byte(directory / f"{fragment['allocation']:016x}", 4 * 300 * index)
    cluster.binary = current_binary
    cluster.start_all()

    descriptor = os.open(cluster.mounts[0] / "file", os.O_DIRECT)
    errors = [capture_error(os.pread, descriptor, MIB, index * MIB) for index in range(FILE_MIB)]
    assert not any(errors), f"errno for each MiB: {errors}"
