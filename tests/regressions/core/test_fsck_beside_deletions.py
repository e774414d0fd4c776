"""`exnode fsck` asks silent depots again while files are deleted."""

import time
from concurrent.futures import ThreadPoolExecutor

from partitions import (end_partitions, enter_network_namespace, list_ports,
                        restart_with_source_address, start_partition)
from support import MIB, check_precondition, make_depot_option, wait_until

SILENCE_TIMEOUT_SECONDS = 5


def test_freed_allocation_is_not_missing(cluster):
    enter_network_namespace()
    cluster.create("--no-throttle", "--meta-shards=1", make_depot_option(ssd=3), mount_count=2)
    restart_with_source_address(cluster, "mount0")
    path = cluster.mounts[1] / "file"
    path.write_bytes(bytes(MIB))
    time.sleep(3)  # The segment closes.
    allocations = cluster.get_data_directory("ssd-0") / "allocations"
    start_partition("mount0", list_ports(cluster, "depot"))
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(cluster.query_json, "fsck")
        time.sleep(SILENCE_TIMEOUT_SECONDS + 0.2)
        path.unlink()
        check_precondition(wait_until(lambda: not any(allocations.iterdir()), 30, 0.02),
                           "the allocation was not freed")
        end_partitions()
        assert future.result()["missing_allocations"] == 0
