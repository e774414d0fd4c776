"""Placement and coding of staged bytes."""

import itertools
import os
import time

import pytest

from support import (KIB, MIB, capture_error, check_precondition, create_directory,
                     make_depot_option, wait_until, write_files)

STRIPE_SIZE = 6 * 256 * KIB


def get_available_mib(path):
    status = os.statvfs(path)
    return status.f_bavail * status.f_frsize // MIB


def test_full_capacity_tier_does_not_fill_ssd_tier(cluster):
    """Files of a nearly full `capacity` tier leave the unused `mirror` policy writable."""
    cluster.create("--no-throttle", "--depot-capacity", "128MiB", make_depot_option(4, capacity=9))
    directory = create_directory(cluster.mounts[0] / "cold")
    cluster.run_exnode("policy", "set", directory, "capacity")
    paths = (directory / str(index) for index in itertools.count())
    while (available_mib := get_available_mib(directory)) > 25:
        for path in itertools.islice(paths, max(1, (available_mib - 20) // 12)):
            path.write_bytes(bytes(4 * STRIPE_SIZE))
        time.sleep(2.5)

    for file_count, path in enumerate(paths):
        if error := capture_error(path.write_bytes, bytes(MIB)):
            break
        time.sleep(0.05)
    check_precondition(error == "ENOSPC", f"write gave {error}, expected ENOSPC")

    mirrored_path = cluster.mounts[0] / "mirrored"
    assert wait_until(lambda: not capture_error(mirrored_path.write_bytes, bytes(8 * MIB)), 45), (
        f"policy 'capacity' accepted {file_count} MiB with {available_mib} MiB "
        f"available, and policy 'mirror' has {get_available_mib(cluster.mounts[0])} MiB left")


@pytest.mark.xfail(reason="R43: a burst sometimes passes the staging limit", strict=False)
def test_burst_of_short_files_leaves_staging_tier(cluster):
    """A burst of 98 MiB stages no more on `ssd` than a tier for 60 MiB can take."""
    cluster.create("--no-throttle", make_depot_option(ssd=4, capacity=3))
    cluster.add_setting([f"capacity-{index}" for index in range(3)], "capacity = '32MiB'")
    cluster.run_exnode("policy", "create", "small", "--coding", "2+1", "--tier", "capacity",
                       "--staging-tier", "ssd")
    cluster.run_exnode("policy", "set", ".", "small")
    error = capture_error(write_files, cluster.mounts[0] / "file", 250, 400 * KIB)
    is_freed = wait_until(lambda: cluster.get_used_mib("ssd") < 3, 30)
    assert is_freed, f"{cluster.get_used_mib('ssd')} MiB stay on ssd; the burst ended with {error=}"
