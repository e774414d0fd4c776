"""Bytes that a killed mount had appended to its segments, but not committed."""

import os
import signal
import time

from support import MIB, check_precondition, make_depot_option, wait_until

DEPOT_NAMES = ["ssd-0", "ssd-1", "ssd-2"]
FILE_COUNT = 4
SAVED_SIZE = 4 * MIB
UNSAVED_SIZE = 16 * MIB


def get_stored_mib(cluster):
    """Returns the size of one depot's allocations, which is that of one copy."""
    paths = (cluster.get_data_directory(DEPOT_NAMES[0]) / "allocations").iterdir()
    try:
        return sum(path.stat().st_blocks * 512 for path in paths) // MIB
    except FileNotFoundError:
        return get_stored_mib(cluster)


def test_uncommitted_bytes_are_reclaimed(cluster):
    """Within 12 lease periods, at most half of the stored bytes are dead."""
    cluster.create("--no-throttle", make_depot_option(len(DEPOT_NAMES)), mount_count=2)
    # The latency only widens the interval between an append and its commit.
    cluster.add_setting(DEPOT_NAMES, "added_latency = '1s'")
    mount_pid = cluster.list_processes()["mount1"]["pid"]
    descriptors = [os.open(cluster.mounts[1] / str(index), os.O_WRONLY | os.O_CREAT)
                   for index in range(FILE_COUNT)]
    for descriptor in descriptors:
        os.write(descriptor, bytes(SAVED_SIZE))
    for descriptor in descriptors:
        os.fsync(descriptor)
    for descriptor in descriptors:
        os.write(descriptor, bytes(UNSAVED_SIZE))
    total_mib = FILE_COUNT * (SAVED_SIZE + UNSAVED_SIZE) // MIB
    check_precondition(wait_until(lambda: get_stored_mib(cluster) >= total_mib * 3 // 4, 30, 0.02),
                       f"the depot did not receive 3/4 of {total_mib} MiB")
    os.kill(mount_pid, signal.SIGKILL)
    time.sleep(2)

    live_mib = sum(path.stat().st_size for path in cluster.mounts[0].iterdir()) // MIB
    check_precondition(live_mib < total_mib // 3, f"{live_mib} of {total_mib} MiB were committed")
    assert wait_until(lambda: get_stored_mib(cluster) <= 2 * live_mib, 60), (
        f"each depot stores {get_stored_mib(cluster)} MiB for {live_mib} MiB of files; fsck has "
        f"orphan_bytes={cluster.query_json('fsck')['orphan_bytes']}")
