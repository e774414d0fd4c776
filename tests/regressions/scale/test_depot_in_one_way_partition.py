"""NS2: a depot stays up through a relay if only its packets to the leader are lost."""

import time

import pytest

from partitions import (end_partitions, enter_network_namespace, get_source_address,
                        restart_with_source_address, start_partition)
from support import make_depot_option, run_command

DEPOT, PARTITION_COUNT = "ssd-3", 8


@pytest.mark.scale
@pytest.mark.parametrize("is_one_way", [pytest.param(True, id="one_way"),
                                        pytest.param(False, id="control_both_ways")])
def test_depot_stays_up(cluster, is_one_way):
    enter_network_namespace()
    cluster.create("--no-throttle", "--depot-capacity=512MiB", make_depot_option(4),
                   "--meta-shards=1", lease_seconds=30)
    restart_with_source_address(cluster, DEPOT)
    time.sleep(2)
    initial_count = cluster.read_logs("meta*").count("becomes DEPOT_STATE_DOWN")
    for index in range(PARTITION_COUNT):
        port = cluster.find_leader(0)["address"].rpartition(":")[2]
        if is_one_way:
            run_command("nft", f"add rule ip faults input ip saddr {get_source_address(DEPOT)} "
                        f"tcp dport {port} drop")
        else:
            start_partition(DEPOT, [port])
        time.sleep(3.5)
        end_partitions()
        time.sleep(2 + 0.3 * index)  # Varies the phase of the held heartbeat.
    down_count = cluster.read_logs("meta*").count("becomes DEPOT_STATE_DOWN") - initial_count
    print(f"{down_count=}")
    assert down_count == 0
