"""Mapped stores that need several commits, because only the changed bytes are saved."""

import mmap
import os
import struct
from concurrent.futures import ThreadPoolExecutor

from support import make_depot_option

WORD_COUNT = 2047
# Two runs of bytes change in each word, and the second one continues into the next word.
WORD_STEP = 0x0101_0101_0000_0101


def test_other_mount_reads_no_part_of_a_word(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    size = WORD_COUNT * 8
    (cluster.mounts[0] / "array").write_bytes(bytes(size + 8))
    first, second = (os.open(mount / "array", os.O_RDWR) for mount in cluster.mounts)
    with mmap.mmap(first, 0) as mapping, ThreadPoolExecutor() as executor:
        for value in range(1, 250):
            mapping[:size] = struct.pack("<Q", value * WORD_STEP) * WORD_COUNT
            # The other mount's write to the last page conflicts with the commit of whole pages.
            os.pwrite(second, bytes([value]), size)
            saves = [executor.submit(os.fsync, second), executor.submit(os.fsync, first)]
            while not all(save.done() for save in saves):
                words = set(struct.unpack(f"<{WORD_COUNT}Q", os.pread(second, size, 0)))
                assert [hex(word) for word in words if word % WORD_STEP] == []
            assert [save.exception() for save in saves] == [None, None]
