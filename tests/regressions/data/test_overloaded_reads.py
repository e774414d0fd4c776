"""Reads from depots that are healthy and saturated."""

import collections
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import KIB, MIB, capture_error, make_depot_option

DEPOT_NAMES = [f"capacity-{index}" for index in range(10)]
DEPOT_BANDWIDTH = "10MB/s"
MOUNT_COUNT = 8
FILE_SIZE = 300 * MIB
READ_SIZE = 256 * KIB
LOAD_SECONDS = 25


def read_random_blocks(path):
    """Returns the number of reads for each errno name, and for None, which is success."""
    outcome_counts = collections.Counter()
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    deadline = time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline:
        offset = random.randrange(8 * MIB, FILE_SIZE, READ_SIZE)
        outcome_counts[capture_error(os.pread, descriptor, READ_SIZE, offset)] += 1
    os.close(descriptor)
    return outcome_counts


@pytest.mark.parametrize("readers_per_mount", [40])
def test_reads_succeed_on_saturated_tier(cluster, readers_per_mount):
    """No read fails if the pending reads (84 MB) take the tier (100 MB/s) about a second."""
    cluster.create("--no-throttle", make_depot_option(4, capacity=len(DEPOT_NAMES)),
                   mount_count=MOUNT_COUNT)
    cluster.run_exnode("policy", "set", cluster.mounts[0], "capacity")
    (cluster.mounts[0] / "dataset").write_bytes(bytes(FILE_SIZE))
    cluster.add_setting(DEPOT_NAMES, f"bandwidth_limit = '{DEPOT_BANDWIDTH}'")

    paths = [mount / "dataset" for mount in cluster.mounts] * readers_per_mount
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(paths)) as executor:
        outcome_counts = sum(executor.map(read_random_blocks, paths), collections.Counter())
    success_count = outcome_counts.pop(None, 0)
    megabytes_per_second = success_count * READ_SIZE / 1e6 / (time.monotonic() - start_time)
    assert not outcome_counts, (f"without a fault, reads gave {dict(outcome_counts)}; "
                                f"{success_count} succeeded, at {megabytes_per_second:.1f} MB/s")
