"""`exnode meta recover` refuses what is unsafe, and fences the replicas that it leaves out."""

import contextlib
import re
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from fault_support import find_process, get_allocation_path, list_fragments, save_file

from harness.cluster import run_exnode, run_exnode_json, wait_until
from harness.faults import (copy_disk, copy_witness_records, erase_disk, pause_processes,
                            restore_disk, restore_witness_records, wait_for_witnesses)

CLUSTER_OPTIONS = ("--lease-period", "5s", "--no-throttle", "--migrators", 0,
                   "--depots", "ssd=3,capacity=0,archive=0")


def recover_node(node, *options):
    return run_exnode("meta", "recover", node["config"], "--accept-data-loss", *options,
                      check=False)


def read_disk(node):
    return {path: hash(path.read_bytes())
            for path in Path(node["data_dir"]).rglob("*") if path.is_file()}


def check_refusal(node, expected_pattern, *options):
    disk = read_disk(node)
    result = recover_node(node, *options)
    assert result.returncode == 1 and re.search(expected_pattern, result.stderr), result.stderr
    assert read_disk(node) == disk


@contextlib.contextmanager
def unmount_disk(node, saved_path):
    """Give the stopped `node` an empty disk, so that it answers its peers but knows nothing."""
    copy_disk(node, saved_path)
    erase_disk(node)
    yield
    restore_disk(node, saved_path)


def count_led_shards(cluster, **expected):
    return cluster.sum_metric("exnode_meta_led_shards", role="meta", **expected)


def test_shards_with_a_stopped_majority_are_not_taken_over(start_cluster):
    shard_count = 10
    cluster = start_cluster(*CLUSTER_OPTIONS, "--meta-nodes", 5, "--meta-shards", shard_count)
    save_file(cluster.mounts[0] / "file", b"saved")
    nodes = cluster.list_processes(role="meta")
    cluster.stop()
    check_refusal(nodes[0], r"different voters.*\n  --shards \d.*meta0")
    for node in nodes[:2]:  # No stopped node can object to these requests.
        assert recover_node(node, "--shards", ",".join(map(str, node["voter_of"]))).returncode == 0
    cluster.start()

    time.sleep(2)  # Every group that can elect a leader does so.
    wait_until(lambda: count_led_shards(cluster) == shard_count, 10, "each shard has one leader")
    assert ([node["voter_of"] for node in cluster.list_processes(role="meta")]
            == [node["voter_of"] for node in nodes])
    assert "cancelled the recovery of shard" in cluster.read_logs("meta0")
    assert (cluster.mounts[0] / "file").read_bytes() == b"saved"


def test_only_the_newest_survivor_recovers(start_cluster, tmp_path):
    cluster = start_cluster(*CLUSTER_OPTIONS, "--meta-shards", 1)
    older, newer, lost = cluster.list_processes(role="meta")
    with pause_processes([older]):
        copy_disk(older, tmp_path / "disk")
    save_file(cluster.mounts[0] / "file", b"not in the copy")
    time.sleep(0.5)  # The peers store the node's sync count within 50 ms.
    cluster.kill_processes(row for row in cluster.list_processes() if row["name"] != newer["name"])
    erase_disk(lost)
    check_refusal(older, "2 of its 3 voters")
    check_refusal(older, "holds no replica of shard 7", "--shards", 7)

    wait_until(lambda: count_led_shards(cluster) == 0, 10, "the shard has no leader")
    restore_disk(older, tmp_path / "disk")
    cluster.start_processes([older])
    wait_until(lambda: not find_process(cluster, older["name"])["voter_of"], 10,
               "the old disk has lost its vote")
    cluster.stop()
    cluster.start_processes([newer])
    check_refusal(older, f"{newer['name']} has a newer replica", "--use-outdated")
    cluster.stop()
    check_refusal(older, "restored from an old copy")

    assert [recover_node(node, "--use-outdated").returncode for node in (older, newer)] == [0, 0]
    cluster.start()
    assert (cluster.mounts[0] / "file").read_bytes() == b"not in the copy"
    wait_until(lambda: find_process(cluster, older["name"])["fenced_shards"] == [0], 10,
               "the older replica is fenced")


@pytest.mark.parametrize("has_restored_leader", [False, True])
def test_survivor_recovers_after_a_backup_is_restored_on_the_majority(start_cluster, tmp_path,
                                                                      has_restored_leader):
    cluster = start_cluster(*CLUSTER_OPTIONS, "--meta-shards", 1)
    survivor, *restored_nodes = cluster.list_processes(role="meta")
    wait_for_witnesses(cluster)
    witness_records = copy_witness_records(cluster)
    with pause_processes(restored_nodes):
        for node in restored_nodes:
            copy_disk(node, tmp_path / node["name"])
    paths = [cluster.mounts[0] / f"file{index}" for index in range(100)]
    for path in paths:
        if path == paths[-1]:  # The last commit needs the survivor, which then has all of them.
            cluster.kill_processes(restored_nodes[:1])
        save_file(path, path.name.encode())
    cluster.stop()
    for node in restored_nodes:
        restore_disk(node, tmp_path / node["name"])
    restore_witness_records(witness_records)  # Otherwise the old copy elects no leader.
    # Each election raises the term of the restored log, in the end above the survivor's.
    with unmount_disk(survivor, tmp_path / "survivor"):
        for _ in range(6 if has_restored_leader else 0):
            # Without the survivor's vote, the election needs the witnesses.
            cluster.start_processes([survivor, *restored_nodes,
                                     *cluster.list_processes(role="depot")])
            wait_until(lambda: cluster.list_processes(leader_of=[0]), 30, "the old copy serves")
            cluster.stop()
    cluster.start_processes([survivor, *restored_nodes])
    wait_until(lambda: [row["name"] for row in cluster.list_processes(voter_of=[0])]
               == [survivor["name"]], 30, "the restored nodes have lost their votes")
    cluster.stop()

    for node in restored_nodes:
        check_refusal(node, "recover the shard on a node that kept its disk")
    cluster.start_processes(restored_nodes)
    result = recover_node(survivor)
    assert result.returncode == 0, result.stderr
    cluster.start()
    assert [path.read_bytes() for path in paths] == [path.name.encode() for path in paths]
    for node in restored_nodes:
        cluster.kill_processes([find_process(cluster, node["name"])])
        erase_disk(node)
    cluster.start()
    wait_until(lambda: len(cluster.list_processes(voter_of=[0])) == 3, 30, "all nodes vote")


def test_survivor_does_not_follow_a_majority_whose_restore_is_undetected(start_cluster, tmp_path):
    cluster = start_cluster(*CLUSTER_OPTIONS, "--meta-shards", 1)
    survivor, *restored_nodes = cluster.list_processes(role="meta")
    root = cluster.mounts[0]
    wait_for_witnesses(cluster)
    witness_records = copy_witness_records(cluster)
    with pause_processes(restored_nodes):
        for node in restored_nodes:
            copy_disk(node, tmp_path / node["name"])
    cluster.kill_processes(restored_nodes[:1])
    save_file(root / "file", b"not in the copy")
    cluster.stop()
    for node in restored_nodes:
        restore_disk(node, tmp_path / node["name"])
    restore_witness_records(witness_records)  # Otherwise the old copy elects no leader.
    with unmount_disk(survivor, tmp_path / "survivor"):
        cluster.start()
        for index in range(200):  # The sync counts pass those that the survivor has observed.
            (root / str(index)).mkdir()
        cluster.stop()

    cluster.start()
    wait_until(lambda: "lacks entries that are committed" in cluster.read_logs(survivor["name"]),
               30, "the survivor detects the other history")
    cluster.stop()
    for node in restored_nodes:
        erase_disk(node)
    assert recover_node(survivor).returncode == 0
    cluster.start()
    assert [path.read_bytes() for path in root.iterdir()] == [b"not in the copy"]


def test_old_majority_stays_fenced_until_it_is_emptied(start_cluster):
    cluster = start_cluster(*CLUSTER_OPTIONS, "--meta-shards", 2)
    survivor, *old_nodes = cluster.list_processes(role="meta")
    cluster.stop()
    assert recover_node(survivor).returncode == 0
    cluster.start_processes(row for row in cluster.list_processes()
                            if row["name"] not in {node["name"] for node in old_nodes})
    save_file(cluster.mounts[0] / "file", b"after the recovery")
    check_refusal(old_nodes[0], "already recovered")

    def check_old_nodes_never_lead():
        cluster.start_processes(old_nodes)
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            assert not any(count_led_shards(cluster, name=node["name"]) for node in old_nodes)

    check_old_nodes_never_lead()
    assert "fenced" in run_exnode("cluster", "status", cluster.directory).stderr
    status = run_exnode_json("status", "--mount", cluster.mounts[0], check=False)
    assert [node["state"] for node in status["meta_nodes"]] == ["up", "fenced", "fenced"]
    assert sum("fenced on shards 0, 1" in problem["summary"] and "empty" in problem["action"]
               for problem in status["problems"]) == 2
    cluster.kill_processes(cluster.list_processes(role="meta"))
    check_old_nodes_never_lead()

    cluster.kill_processes(cluster.list_processes(role="meta", running=True))
    check_refusal(old_nodes[0], "already recovered without this replica")
    assert recover_node(old_nodes[0], "--revive-fenced").returncode == 0
    for node in old_nodes:
        erase_disk(node)
    cluster.start()
    wait_until(lambda: len(cluster.list_processes(voter_of=[0, 1])) == 3, 30, "all nodes vote")
    assert (cluster.mounts[0] / "file").read_bytes() == b"after the recovery"


def test_recovery_behind_a_partition_shows_both_leaders_until_it_heals(start_faulty_cluster):
    cluster = start_faulty_cluster(*CLUSTER_OPTIONS, "--meta-shards", 1, "--mounts", 0)
    node = find_process(cluster, "meta2")

    def list_leaders():
        return [row["name"] for row in cluster.list_processes(leader_of=[0])]

    cluster.kill_processes(cluster.list_processes(role="meta"))
    assert recover_node(node).returncode == 0
    with cluster.partition_network([node]):
        cluster.start()
        wait_until(lambda: len(list_leaders()) == 2, 30, "both leaders are listed")
        assert "shard 0 has 2 leaders" in run_exnode("cluster", "status", cluster.directory).stderr
    wait_until(lambda: list_leaders() == ["meta2"], 30, "the old leader is fenced")
    wait_until(lambda: count_led_shards(cluster) == 1, 10, "the old leader has stopped serving")


def test_clients_fence_an_old_majority_that_never_meets_the_recovered_replica(start_cluster):
    cluster = start_cluster(*CLUSTER_OPTIONS, "--meta-shards", 2)
    survivor, *old_nodes = cluster.list_processes(role="meta")
    root = cluster.mounts[0]
    cluster.stop()
    assert recover_node(survivor).returncode == 0
    cluster.start_processes([survivor, *cluster.list_processes(role="depot"),
                             find_process(cluster, "mount0")])
    save_file(root / "file", b"after the recovery")
    cluster.kill_processes([find_process(cluster, survivor["name"])])

    cluster.start_processes(old_nodes)
    with ThreadPoolExecutor() as executor:
        creation = executor.submit((root / "directory").mkdir)
        try:
            wait_until(lambda: creation.done() or any("a client has seen" in cluster.read_logs(
                node["name"]) for node in old_nodes), 30, "the old majority has tried to lead")
            assert not wait([creation], timeout=1).done
            assert count_led_shards(cluster) == 0
            assert len(cluster.list_processes(fenced_shards=[0, 1])) == 2
            assert "keep its data_dir" in run_exnode("cluster", "status", cluster.directory).stderr
        finally:
            cluster.start_processes([survivor])
        creation.result(60)
    assert (root / "file").read_bytes() == b"after the recovery"
    assert run_exnode_json("status", "--mount", root, check=False)["rolled_back_shards"] == []


def test_old_majority_frees_nothing_once_a_client_has_fenced_it(start_faulty_cluster):
    cluster = start_faulty_cluster(*CLUSTER_OPTIONS, "--meta-shards", 1, "--depots", "ssd=4")
    path = cluster.mounts[0] / "file"
    save_file(path, bytes(4 << 20))
    fragment_paths = [get_allocation_path(cluster, row) for row in list_fragments(path)]
    survivor, witness_names = find_process(cluster, "meta0"), wait_for_witnesses(cluster)
    [client] = [row for row in cluster.list_processes(role="depot")
                if row["name"] not in witness_names]
    old_side = [row for row in cluster.list_processes()
                if row["name"] not in (survivor["name"], client["name"])]
    cluster.stop()
    assert recover_node(survivor).returncode == 0
    with cluster.partition_network([survivor], old_side):
        cluster.start_processes([*old_side, survivor])
        wait_until(lambda: count_led_shards(cluster) == 2, 30, "both groups serve")
        cluster.start_processes([client])
        wait_until(lambda: [row["name"] for row in cluster.list_processes(leader_of=[0])]
                   == ["meta0"], 30, "the old leader has stopped serving")
        cluster.stop()

    cluster.start_processes(old_side)  # None of them has seen the recovered group.
    path.unlink()
    time.sleep(4)
    assert all(fragment.exists() for fragment in fragment_paths)
    status = run_exnode_json("status", "--mount", cluster.mounts[0], check=False)
    assert status["rolled_back_shards"] == [0]
