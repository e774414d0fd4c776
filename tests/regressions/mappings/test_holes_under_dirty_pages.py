"""Holes of a file in which a live shared mapping has stored bytes."""

import mmap
import os
import time

from support import MIB, make_depot_option


def test_seek_and_block_count_include_mapped_store(cluster):
    """`cp` and `tar -S` skip what SEEK_DATA or st_blocks reports as a hole."""
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    descriptor = os.open(cluster.mounts[0] / "array", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, MIB)
    mapping = mmap.mmap(descriptor, MIB)
    assert mapping[0] == 0
    time.sleep(1)  # A validation after the truncation would write the dirty page back.
    mapping[8192:8197] = b"hello"
    assert os.fstat(descriptor).st_blocks > 0
    assert os.lseek(descriptor, 0, os.SEEK_DATA) <= 8192
    assert os.lseek(descriptor, 8192, os.SEEK_HOLE) >= 8197
