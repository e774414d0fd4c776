"""SC4: the distribution in time of a leader's heartbeat replies."""

import re
import statistics
import time

import pytest

from many_mounts import create_cluster, list_role_processes
from support import check_precondition, run_command, wait_until

MOUNT_COUNT = 100
HOLD_TIME_MS, WINDOW_MS = 400, 50
MAX_BURST_SHARE = 0.5  # A uniform distribution over the seven ticks of a cycle gives 0.14.


def find_leader(cluster):
    return next((node for node in list_role_processes(cluster, "meta") if node["leader_of"]), None)


def measure_burst_share(leader):
    """Returns the largest share of the mounts whose last replies were sent within WINDOW_MS."""
    output = run_command("ss", "-tinH", "state", "established", "src", leader["address"]).stdout
    ages = [age for age in map(int, re.findall(r"lastsnd:(\d+)", output)) if age < HOLD_TIME_MS]
    peak_count = max(sum(start <= age < start + WINDOW_MS for age in ages) for start in ages)
    return peak_count / MOUNT_COUNT


@pytest.mark.scale
@pytest.mark.parametrize("changes_leader", [pytest.param(True, id="after_leader_change"),
                                            pytest.param(False, id="control_staggered_start")])
def test_heartbeat_replies_are_spread_over_their_period(cluster, changes_leader):
    """10 s after an announcement, the mounts' heartbeats no longer arrive in one burst."""
    create_cluster(cluster, 1, "--meta-shards=1")
    # Each new cluster map also wakes all heartbeats, so the depots' free space must be constant.
    for depot in list_role_processes(cluster, "depot"):
        cluster.replace_disk(depot["name"], "-t", "tmpfs", "-o", "size=1G", "tmpfs")
    time.sleep(10)
    for mount_count in range(2, MOUNT_COUNT + 1, 2):
        cluster.start_all("--mounts", mount_count)
    if changes_leader:
        name = find_leader(cluster)["name"]
        cluster.stop_processes(name)
        cluster.start_process(name)
    check_precondition(wait_until(lambda: find_leader(cluster), 20), "shard 0 has no leader")
    time.sleep(10)
    leader, shares = find_leader(cluster), []
    for _ in range(9):
        shares.append(measure_burst_share(leader))
        time.sleep(0.43)
    print(f"{shares=}")
    assert statistics.median(shares) <= MAX_BURST_SHARE, f"{shares=}"
