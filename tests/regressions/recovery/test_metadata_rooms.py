"""The placement of metadata replicas over rooms. Node metaN is in room "abc"[N % 3]."""

import time

import pytest

from support import (KIB, check_precondition, create_directory, format_result, make_content,
                     make_depot_option, run_command, wait_until)

FILE_COUNT = 32
CLUSTER_OPTIONS = ("--no-throttle", "--migrators", 1, make_depot_option(ssd=4))


def wait_until_healthy(cluster):
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 30), "health is not ok")


def kill_room(cluster, room):
    """Kills all daemons in `room` of a healthy cluster; returns the earlier replica placement."""
    wait_until_healthy(cluster)
    nodes = cluster.query_json("status")["meta_nodes"]
    check_precondition({node["room"] for node in nodes} == set("abc"), f"meta_nodes={nodes}")
    cluster.kill_by_name(*(name for name, process in cluster.get_processes().items()
                           if process["room"] == room))
    time.sleep(5)
    return {node["name"]: (node["room"], node["shards"]) for node in nodes}


@pytest.mark.parametrize("node_count", [4, 5])
def test_founding_nodes_in_three_rooms_survive_loss_of_one(cluster, node_count):
    """If the founding nodes are in three rooms, every shard answers without room a."""
    cluster.create(*CLUSTER_OPTIONS, "--meta-nodes", node_count)
    placement = kill_room(cluster, "a")
    shards = cluster.query_json("status")["unavailable_shards"]
    assert not shards, f"unavailable_shards={shards}, placement={placement}"


def test_added_shards_keep_room_tolerance(cluster):
    """A node's outage during `meta shards` does not end --survive-room-loss permanently."""
    cluster.create(*CLUSTER_OPTIONS)
    cluster.run_exnode("policy", "create", "two-rooms", "--coding", "2+2", "--tier", "ssd",
                       "--rooms", 2, "--survive-room-loss")
    cluster.run_exnode("policy", "set", ".", "two-rooms")
    cluster.start_all("--meta-nodes", 4)
    cluster.run_exnode("meta", "add", cluster.get_config_path("meta3"), "--mount",
                       cluster.mounts[0])
    time.sleep(5)
    wait_until_healthy(cluster)
    cluster.stop_processes("meta2")
    time.sleep(5)
    cluster.run_exnode("meta", "shards", 6, "--mount", cluster.mounts[0])
    time.sleep(5)
    cluster.start_process("meta2")
    check_precondition(wait_until(lambda: cluster.query_json("status").get("shards") == 6, 30),
                       "the shard count did not reach 6")
    paths = [create_directory(cluster.mounts[0] / f"directory{index}") / "file"
             for index in range(FILE_COUNT)]
    for path in paths:
        path.write_bytes(make_content(path, 64 * KIB))

    placement = kill_room(cluster, "a")
    result = run_command("md5sum", *paths, timeout=20, check=False)
    assert result.returncode == 0, (
        f"reads without room a gave {format_result(result)}; placement={placement}; "
        f"status: {format_result(cluster.run_exnode('status', check=False))}")
