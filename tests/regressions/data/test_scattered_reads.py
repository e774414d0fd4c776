"""Scattered small reads from a tier whose every request waits for a seek."""

import os
import random

from support import KIB, MIB, make_content, make_depot_option

BLOCK_SIZE = 4 * KIB
READ_COUNT = 200


def test_scattered_reads_of_small_file_share_depot_requests(cluster):
    cluster.create(make_depot_option(ssd=4, archive=14), mount_count=2)
    content = make_content("scattered", 6 * MIB)
    path = cluster.mounts[0] / "file"
    path.write_bytes(content)
    cluster.run_exnode("migrate", "file", "--policy", "archive", "--wait")

    def count_depot_reads():
        return cluster.sum_metric('exnode_depot_request_seconds_count{.*="read".*}', role="depot")

    descriptor = os.open(cluster.mounts[1] / "file", os.O_RDONLY)
    initial_count = count_depot_reads()
    for index in random.Random(1).sample(range(len(content) // BLOCK_SIZE), READ_COUNT):
        offset = index * BLOCK_SIZE
        assert os.pread(descriptor, BLOCK_SIZE, offset) == content[offset:offset + BLOCK_SIZE]
    assert 0 < count_depot_reads() - initial_count < READ_COUNT // 2
