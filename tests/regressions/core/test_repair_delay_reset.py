"""A depot is dead while the metadata nodes restart one at a time."""

import time

import pytest

from support import KIB, check_precondition, make_content, make_depot_option, wait_until

LEASE_SECONDS = 6
RESTART_INTERVAL_SECONDS = 6


def find_leader_name(cluster):
    return next((name for name, process in cluster.get_processes().items()
                 if 0 in process["leader_of"]), None)


@pytest.mark.parametrize("restarts_leader", [True, False], ids=["leader", "control"])
def test_dead_depot_is_rebuilt(cluster, restarts_leader):
    """A depot that has been silent for 4 lease periods is rebuilt, also after leader changes."""
    cluster.create("--no-throttle", "--meta-shards=1", make_depot_option(ssd=4),
                   lease_seconds=LEASE_SECONDS)
    (cluster.mounts[0] / "file").write_bytes(make_content("file", 64 * KIB))
    dead_name = cluster.list_fragment_depots("file")[0]
    cluster.kill_by_name(dead_name)
    for _ in range(4):
        time.sleep(RESTART_INTERVAL_SECONDS)
        leader_name = find_leader_name(cluster)
        name = leader_name if restarts_leader else min({"meta0", "meta1"} - {leader_name})
        cluster.stop_processes(name)
        cluster.start_process(name)
        check_precondition(wait_until(lambda: find_leader_name(cluster), 3), "no leader")
    assert dead_name not in cluster.list_fragment_depots("file"), (
        cluster.run_exnode("show", "file").stdout)
