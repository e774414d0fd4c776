"""NS1: a peer relays within about a second, also if only the packets to the node are lost."""

import subprocess
import time

import pytest

from partitions import (end_partitions, enter_network_namespace, get_source_address,
                        restart_with_source_address, start_partition)
from support import check_precondition, make_depot_option, run_command, wait_until

PARTITION_COUNT = 12
MAX_RELAY_SECONDS = 1.3


@pytest.mark.scale
@pytest.mark.parametrize("is_one_way", [pytest.param(True, id="one_way"),
                                        pytest.param(False, id="control_both_ways")])
def test_relay_takes_over_within_about_a_second(cluster, is_one_way):
    enter_network_namespace()
    cluster.create("--no-throttle", "--depot-capacity=512MiB", make_depot_option(4),
                   "--meta-shards=1", lease_seconds=30)
    restart_with_source_address(cluster, "mount0")
    (cluster.mounts[0] / "file").touch()

    def count_messages(text):
        return cluster.read_logs("mount0").count(text)

    durations = []
    for index in range(PARTITION_COUNT):
        time.sleep(1 + index * 0.04)  # Varies the phase of the heartbeats.
        port = cluster.find_leader(0)["address"].rpartition(":")[2]
        relay_count, direct_count = count_messages(" through "), count_messages("directly again")
        if is_one_way:
            run_command("nft", f"add rule ip faults input ip saddr {get_source_address('mount0')} "
                        f"tcp dport {port} drop")
        else:
            start_partition("mount0", [port])
        start_time = time.monotonic()
        call = subprocess.Popen(["sh", "-c", f"sleep {0.15 + index % 4 * 0.08}; mkdir $0",
                                 cluster.mounts[0] / str(index)])
        wait_until(lambda: count_messages(" through ") > relay_count, 10, interval=0.02)
        durations.append(round(time.monotonic() - start_time, 2))
        end_partitions()
        call.wait(30)
        check_precondition(wait_until(lambda: count_messages("directly again") > direct_count, 20),
                           "mount0 did not return to the direct path")
    print(f"{durations=}")
    assert max(durations) <= MAX_RELAY_SECONDS, f"{durations=}"
