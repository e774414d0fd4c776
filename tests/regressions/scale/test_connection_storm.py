"""SC2: many mounts connect to the same three busy depots at the same instant."""

import collections
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from many_mounts import count_events, limit_cpu_share, list_role_processes, run_simultaneously
from support import KIB, capture_error, check_precondition, make_content, run_workers

MOUNT_COUNT = 200
CONTENT = make_content("library", 16 * KIB)


def signal_mounts(mount_processes, signal_number):
    for process in mount_processes:
        os.kill(process["pid"], signal_number)


def fail_connections(cluster, mount_processes):
    """Restarts the depots after each mount has failed to read, and leaves the mounts paused."""
    (cluster.mounts[0] / "unread").write_bytes(CONTENT)
    depots = list_role_processes(cluster, "depot")
    cluster.kill_processes(depots)
    readers = [subprocess.Popen(["dd", f"if={mount / 'unread'}", "of=/dev/null", "iflag=direct"],
                                stderr=subprocess.DEVNULL) for mount in cluster.mounts]
    for reader in readers:
        check_precondition(reader.wait(120) != 0, "a read without depots has succeeded")
    signal_mounts(mount_processes, signal.SIGSTOP)
    cluster.start_processes(depots)


@pytest.mark.scale
@pytest.mark.parametrize("history", ["first_connection", "after_restart",
                                     "control_already_connected"])
def test_read_waits_for_busy_depots(cluster, history):
    """Depots that are up and complete handshakes, with at most 1% of a core, cause no EIO."""
    cluster.create("--no-throttle", "--depot-capacity=512MiB", "--migrators=0", "--meta-shards=1",
                   "--depots=ssd=3,capacity=0,archive=0", mount_count=MOUNT_COUNT,
                   lease_seconds=120)

    def read_library(index):
        start_time = time.monotonic()
        error = capture_error((cluster.mounts[index] / "library").read_bytes)
        return error, time.monotonic() - start_time

    if history != "first_connection":
        warm_names = [f"warm-{number}" for number in range(12)]
        for name in warm_names:
            (cluster.mounts[0] / name).write_bytes(CONTENT)
        run_workers(lambda index: [(cluster.mounts[index] / name).read_bytes()
                                   for name in warm_names], MOUNT_COUNT)
    (cluster.mounts[0] / "library").write_bytes(CONTENT)
    mount_processes = list_role_processes(cluster, "mount")
    if history == "after_restart":
        fail_connections(cluster, mount_processes)
    depots = list_role_processes(cluster, "depot")
    meta_processes = list_role_processes(cluster, "meta")
    for depot in depots:
        # The weight of the depot's session becomes 15, against 1,024 for a busy loop.
        Path(f"/proc/{depot['pid']}/autogroup").write_text("19")
    with limit_cpu_share(cluster, depots, competitor_count=2 if history == "after_restart" else 1):
        signal_mounts(mount_processes, signal.SIGCONT)
        results = run_simultaneously(read_library, MOUNT_COUNT)
        down_count = count_events(cluster, meta_processes)["depots_down"]
    errors = collections.Counter(error for error, _ in results if error)
    timeout_count = cluster.read_logs("mount*").count("no handshake within")
    summary = (f"{errors=}, {timeout_count=}, {down_count=}, "
               f"longest_seconds={max(seconds for _, seconds in results):.1f}")
    print(summary)
    assert not errors, summary
