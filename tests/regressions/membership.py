"""Functions for changes of the metadata nodes and shards."""

import re

from support import check_precondition, make_depot_option, wait_until

SMALL_CLUSTER_OPTIONS = ("--no-throttle", "--depot-capacity=256MiB", make_depot_option(3),
                         "--migrators=1")


def run_meta_command(cluster, *arguments, **options):
    return cluster.run_exnode("meta", *arguments, cwd=cluster.mounts[0], **options)


def list_node_names(cluster):
    return [node["name"] for node in cluster.query_json("status")["meta_nodes"]]


def wait_for_leader(cluster, shard):
    """Returns the row of `exnode cluster status` of the node that leads `shard`."""
    def list_leaders():
        return [process for process in cluster.get_processes().values()
                if shard in process["leader_of"]]

    leaders = []
    check_precondition(wait_until(lambda: leaders.extend(list_leaders()) or leaders, 20),
                       f"shard {shard} has no leader")
    return leaders[0]


def wait_for_founder(cluster, shard):
    """Returns the name of the first leader of the new `shard`, within 5 ms of its election."""
    pattern = re.compile(rf'process=(\w+) message="raft group {shard}: node \d+ leads term 2"')
    check_precondition(wait_until(lambda: pattern.search(cluster.read_logs("meta*")), 20, 0.005),
                       f"no node has founded shard {shard}")
    return pattern.search(cluster.read_logs("meta*")).group(1)
