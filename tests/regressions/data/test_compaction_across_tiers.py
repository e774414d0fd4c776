"""Compaction of a full tier whose depots renew their leases every 30 s, as at the design size."""

import os
import time

import pytest

from support import (KIB, capture_error, check_precondition, create_directory, make_content,
                     make_depot_option, wait_until)

DEFAULT_LEASE_SECONDS = 120
CAPACITY_NAMES = [f"capacity-{index}" for index in range(3)]


@pytest.mark.hard_timeout(600)  # It takes a minute on idle CPUs, and three on busy ones.
def test_compaction_stays_in_tier(cluster):
    """A tier that only mounts have filled has its reserve, so compaction uses no other tier."""
    cluster.create("--no-throttle", "--meta-nodes=1", "--meta-shards=120",
                   "--depot-capacity=200MiB", make_depot_option(ssd=3, capacity=3),
                   lease_seconds=DEFAULT_LEASE_SECONDS)
    content = make_content("file", 128 * KIB)
    directories = [create_directory(cluster.mounts[0] / str(index)) for index in range(8)]
    paths, error = [], None
    while error is None:
        paths.append(directories[len(paths) % len(directories)] / f"file{len(paths)}")
        error = capture_error(paths[-1].write_bytes, content)
    check_precondition(error == "ENOSPC", f"{error=}")
    for index, path in enumerate(paths):
        if index % 3 != 0:
            path.unlink()

    def count_misplaced_fragments():
        return sum(len(os.listdir(cluster.get_data_directory(name) / "allocations"))
                   for name in CAPACITY_NAMES)

    if wait_until(count_misplaced_fragments, 40):
        time.sleep(8)
    assert count_misplaced_fragments() == 0, cluster.run_exnode("status", check=False).stdout
