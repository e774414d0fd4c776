"""A process that runs only a tenth of the time is avoided, and `status` names it."""

import itertools

from fault_support import find_process, save_file
from health_support import (fetch_status, list_used_depots, make_options, wait_for_causes,
                            wait_for_health)

from harness.cluster import wait_until
from harness.faults import stutter_processes


def test_stuttering_depot_is_named_and_gets_no_new_data(start_cluster):
    cluster = start_cluster(*make_options(4))
    indexes = itertools.count()

    def write_on_all_mounts():
        """Return the depots of the new files."""
        paths = [mount / f"file{next(indexes)}" for mount in cluster.mounts]
        for path in paths:
            save_file(path, bytes(2 << 20))
        return set().union(*map(list_used_depots, paths))

    def is_reported():
        write_on_all_mounts()
        return "ssd-0 (impaired): it answers client" in str(fetch_status(cluster)["problems"])

    with stutter_processes([find_process(cluster, "ssd-0")]):
        wait_until(is_reported, 60, "status names the depot")
        wait_until(lambda: not any("ssd-0" in write_on_all_mounts() for _ in range(10)), 60,
                   "20 consecutive files avoid the depot")
    wait_for_health(cluster, "ok")
    wait_until(lambda: "ssd-0" in write_on_all_mounts(), 60, "the depot gets new data again")


def test_stuttering_metadata_node_is_named_and_hands_over_its_shards(start_cluster):
    cluster = start_cluster(*make_options(3))
    node = cluster.find_leader(0)
    with stutter_processes([node]):
        wait_for_causes(cluster, {node["name"]: "is slow"})
        wait_until(lambda: not find_process(cluster, node["name"])["leader_of"], 30,
                   "the node leads no shard")
    wait_for_health(cluster, "ok")


def test_metadata_node_behind_a_lossy_link_hands_over_its_shards(start_faulty_cluster):
    cluster = start_faulty_cluster(*make_options(3))
    node = cluster.find_leader(0)
    with cluster.partition_network([node], is_lossy=True):
        wait_for_causes(cluster, {node["name"]: "is slow"})
        wait_until(lambda: not find_process(cluster, node["name"])["leader_of"], 30,
                   "the node leads no shard")
    wait_for_health(cluster, "ok")


def test_stuttering_clients_are_named(start_cluster):
    cluster = start_cluster(*make_options(3))
    with stutter_processes([find_process(cluster, name) for name in ("mount1", "migrator0")]):
        wait_for_causes(cluster, dict.fromkeys(("mount1", "migrator0"), "its process stalls"))
    wait_for_health(cluster, "ok")
