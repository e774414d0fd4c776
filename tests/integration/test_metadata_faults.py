"""Metadata nodes with lost disks, changes of membership, and recovery from a lost majority."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from fault_support import (SMALL_CLUSTER, find_process, keep_killed, list_fragments, run_load,
                           save_file, wait_for_migration, wait_until_healed)
from support import MIB, generate_bytes

from harness.cluster import poll_status, run_exnode, run_exnode_json, wait_until
from harness.faults import copy_disk, erase_disk, pause_processes, restore_disk


def list_node_shards(cluster):
    return {node["name"]: node["shards"]
            for node in run_exnode_json("status", "--mount", cluster.mounts[0],
                                        check=False)["meta_nodes"]}


def wait_until_all_vote(cluster):
    wait_until(lambda: all(set(node["voter_of"]) == set(list_node_shards(cluster)[node["name"]])
                           for node in cluster.list_processes(role="meta", running=True)),
               60, "every replica votes")


def lose_disk(node, disk, old_disk_path):
    erase_disk(node) if disk == "empty" else restore_disk(node, old_disk_path)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_replica_with_a_lost_disk_neither_votes_nor_answers(start_cluster, tmp_path, disk):
    cluster = start_cluster(*SMALL_CLUSTER)
    current, rolled_back, lagging = cluster.list_processes(role="meta")
    with pause_processes([rolled_back]):
        copy_disk(rolled_back, tmp_path / "disk")
    save_file(cluster.mounts[0] / "file", b"known to all three")
    time.sleep(1)  # The peers store the node's sync count within 50 ms.
    cluster.kill_processes([lagging])
    save_file(cluster.mounts[0] / "file", b"known to two")
    cluster.kill_processes([current, rolled_back])
    lose_disk(rolled_back, disk, tmp_path / "disk")

    # These two are a majority, and neither has the last write.
    cluster.start_processes([rolled_back, lagging])
    with subprocess.Popen(["cat", cluster.mounts[1] / "file"], stdout=subprocess.PIPE) as reader:
        try:
            for _ in range(10):
                time.sleep(0.5)
                assert not any(node["leader_of"] for node in cluster.list_processes(role="meta"))
                assert reader.poll() is None
        finally:
            cluster.start_processes([current])
        assert reader.communicate(timeout=60)[0] == b"known to two"

    wait_until_all_vote(cluster)
    cluster.kill_processes([find_process(cluster, current["name"])])
    save_file(cluster.mounts[0] / "later", b"needs the vote of the replica that caught up")
    assert (cluster.mounts[1] / "file").read_bytes() == b"known to two"


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_each_node_loses_its_disk_in_turn_under_load(start_cluster, tmp_path, disk):
    cluster = start_cluster(*SMALL_CLUSTER)
    nodes = cluster.list_processes(role="meta")
    for node in nodes:
        with pause_processes([node]):
            copy_disk(node, tmp_path / node["name"])
    with run_load(cluster) as load:
        for node in nodes:
            with keep_killed(cluster, [node]):
                lose_disk(node, disk, tmp_path / node["name"])
            wait_for_migration(load)
            wait_until_all_vote(cluster)


def test_status_is_not_ok_until_a_restarted_replica_has_caught_up(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)

    def get_status():
        return poll_status(cluster.mounts[0])

    for node in cluster.list_processes(role="meta"):
        with keep_killed(cluster, [node]):
            wait_until(lambda: get_status()["health"] != "ok", 30, "the status shows the loss")
            erase_disk(node)
        wait_until(lambda: get_status()["health"] == "ok", 60, "the status is ok", interval=0)
        voted_shards = find_process(cluster, node["name"])["voter_of"]
        assert set(voted_shards) == set(list_node_shards(cluster)[node["name"]])


def test_mount_and_migrator_wait_for_the_metadata_nodes(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    save_file(cluster.mounts[0] / "file", b"saved")
    nodes = cluster.list_processes(role="meta")
    clients = [cluster.list_processes(role=role)[0] for role in ("mount", "migrator")]
    cluster.kill_processes(nodes + clients)
    with ThreadPoolExecutor() as executor:
        starts = [executor.submit(cluster.start_processes, [client]) for client in clients]
        wait_until(lambda: all("waiting for the cluster" in cluster.read_logs(client["name"])
                               for client in clients), 30, "the first attempts have timed out")
        cluster.start_processes(nodes)
        for start in starts:
            start.result()
    assert (cluster.mounts[0] / "file").read_bytes() == b"saved"


def test_nodes_are_added_replaced_and_removed_under_load(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)

    def add_node(index):
        run_exnode("cluster", "up", cluster.directory, "--meta-nodes", index + 1)
        run_exnode("meta", "add", find_process(cluster, f"meta{index}")["config"],
                   cwd=cluster.mounts[0])

    def remove_node(name):
        run_exnode("meta", "remove", name, cwd=cluster.mounts[0])
        wait_until(lambda: name not in list_node_shards(cluster), 60, f"{name} is removed")

    with run_load(cluster) as load:
        for index in range(3, 6):
            add_node(index)
        wait_until(lambda: all(list_node_shards(cluster).values()), 60, "all have replicas")
        for name, is_dead in [("meta0", True), ("meta1", False), ("meta2", False)]:
            node = find_process(cluster, name)
            if is_dead:
                cluster.kill_processes([node])
            remove_node(name)
            if not is_dead:
                cluster.kill_processes([node])
        refusal = run_exnode("meta", "remove", "meta3", cwd=cluster.mounts[0], check=False)
        assert "add a node first" in refusal.stderr
        wait_until_all_vote(cluster)
        with keep_killed(cluster, [cluster.find_leader(0)]):
            wait_for_migration(load)


def test_recovery_from_a_lost_majority(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    root = cluster.mounts[0]
    *lost_nodes, survivor = cluster.list_processes(role="meta")

    def write_files(prefix):
        """Return the files' contents, and the inode and allocation IDs that they use."""
        contents = {f"{prefix}{index}/file": generate_bytes(5 * MIB, f"{prefix}{index}")
                    for index in range(4)}
        ids = set()
        for name, data in contents.items():
            (root / name).parent.mkdir()
            save_file(root / name, data)
            ids |= {("inode", path.stat().st_ino) for path in [root / name, (root / name).parent]}
            ids |= {("allocation", row["allocation"]) for row in list_fragments(root / name)}
        return contents, ids

    def recover(node, *options):
        return run_exnode("meta", "recover", node["config"], *options, check=False)

    kept_contents, _ = write_files("kept")
    time.sleep(2)  # The survivor may not have been part of the majority.
    assert "another process uses" in recover(survivor, "--accept-data-loss").stderr
    cluster.kill_processes([survivor])
    _, lost_ids = write_files("lost")
    assert "has not lost its majority" in recover(survivor, "--accept-data-loss").stderr
    cluster.kill_processes(row for row in cluster.list_processes(running=True))
    for node in lost_nodes:
        erase_disk(node)
    assert "holds no replica" in recover(lost_nodes[0], "--accept-data-loss").stderr
    assert recover(survivor).returncode == 2
    assert recover(survivor, "--accept-data-loss").returncode == 0
    cluster.start()

    assert sorted(path.name for path in root.iterdir()) == [f"kept{index}" for index in range(4)]
    new_contents, new_ids = write_files("new")
    assert not new_ids & lost_ids, "I1: an ID was issued twice"
    wait_until_all_vote(cluster)
    with keep_killed(cluster, [find_process(cluster, survivor["name"])]):
        for name, data in (kept_contents | new_contents).items():
            assert (cluster.mounts[1] / name).read_bytes() == data
    wait_until_healed(cluster)


def test_only_a_silent_mount_is_suspended_and_it_caches_again_afterwards(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--meta-shards", 1)
    paths = [mount / "file" for mount in cluster.mounts]

    def count_metric(name):
        return cluster.sum_metric(f"exnode_meta_{name}", role="meta")

    def is_lease_revoked():
        count = count_metric("revocations_total")
        paths[1].stat()
        paths[0].chmod(paths[0].stat().st_mode ^ 0o004)
        assert paths[1].stat().st_mode == paths[0].stat().st_mode
        return count_metric("revocations_total") > count

    save_file(paths[0], b"old")
    assert paths[1].read_bytes() == b"old"
    with pause_processes([find_process(cluster, "mount1")]):
        wait_until(lambda: count_metric("suspended_sessions") == 1, 15, "mount1 is suspended")
        cluster.kill_processes([cluster.find_leader(0)])
        save_file(paths[0], b"new")
        wait_until(lambda: count_metric("suspended_sessions") == 1, 15, "the successor knows it")
    assert paths[1].read_bytes() == b"new"
    wait_until(lambda: count_metric("suspended_sessions") == 0, 15, "the suspension ends")
    wait_until(is_lease_revoked, 15, "mount1 holds a lease again", interval=1.1)
