"""A shard 0 that has lost changes keeps its revocations, and reissues no policy or job ID."""

import shutil
import tempfile
import time
from pathlib import Path

from fault_support import find_process, keep_killed, save_file

from harness.cluster import get_exnode, migrate_paths, run_exnode, run_exnode_json, wait_until
from harness.faults import copy_disk, erase_disk, restore_disk

CLUSTER_OPTIONS = ("--lease-period", "5s", "--no-throttle", "--migrators", 1, "--meta-shards", 2,
                   "--depots", "ssd=3,capacity=0,archive=0")


def create_policy(root, name, copy_count):
    run_exnode("policy", "create", name, "--copies", copy_count, "--tier", "ssd", cwd=root)


def list_settings(root):
    return (run_exnode_json("client", "list", cwd=root),
            [row["name"] for row in run_exnode_json("policy", "list", cwd=root)["policies"]])


def list_settings_files(cluster):
    return list((cluster.directory / "config").glob("*/map_settings.*"))


def wait_until_saved(cluster, name):
    wait_until(lambda: sum(name in path.read_bytes() for path in list_settings_files(cluster)
                           if path.suffix != ".tmp") == 3, 30, "each node has saved the settings")


def create_directory_on_shard_1(root):
    while (directory := Path(tempfile.mkdtemp(dir=root))).stat().st_ino >> 48 != 1:
        pass
    return directory


def recover_shard_0(cluster, node):
    run_exnode("meta", "recover", node["config"], "--shards", 0, "--accept-data-loss")
    cluster.start_processes([node])  # Alone, so that no newer replica cancels the recovery.
    cluster.start()


def test_restored_backup_regains_settings_but_not_those_undone(start_cluster, tmp_path):
    cluster = start_cluster(*CLUSTER_OPTIONS)
    root, nodes = cluster.mounts[0], cluster.list_processes(role="meta")
    cluster.stop()
    for node in nodes:
        copy_disk(node, tmp_path / node["name"])
    cluster.start()
    run_exnode("certificate", "revoke", "1234abcd", cwd=root)
    run_exnode("client", "revoke", "stolen", "--offline", cwd=root)
    create_policy(root, "two-copies", 2)
    settings = list_settings(root)
    wait_until_saved(cluster, b"two-copies")
    cluster.stop()

    for node in nodes:
        restore_disk(node, tmp_path / node["name"])
    cluster.start()
    wait_until(lambda: list_settings(root) == settings, 30, "the settings are restored")

    with keep_killed(cluster, [find_process(cluster, "meta1")]):
        run_exnode("certificate", "revoke", "1234abcd", "--undo", cwd=root)
        run_exnode("client", "revoke", "stolen", "--undo", cwd=root)
        create_policy(root, "one-copy", 1)
    wait_until_saved(cluster, b"one-copy")
    assert list_settings(root)[0] == {"clients": [], "revoked_serials": []}


def test_file_never_gets_another_policy_in_place_of_a_lost_one(start_cluster, tmp_path):
    cluster = start_cluster(*CLUSTER_OPTIONS, "--meta-nodes", 4)
    [stale_node], [current_node], lost_nodes = (
        cluster.list_processes(voter_of=shards) for shards in ([0], [1], [0, 1]))
    root, map_path = cluster.mounts[0], Path(current_node["data_dir"]) / "cluster_map"
    directory = create_directory_on_shard_1(root)
    time.sleep(0.5)  # Each node receives the directory.
    shutil.copy(map_path, tmp_path / "map")
    cluster.kill_processes([stale_node])
    create_policy(root, "two-copies", 2)
    run_exnode("policy", "set", directory, "two-copies")
    save_file(directory / "file", b"first")
    cluster.stop()
    # No copy of the policy remains, so no node can restore it.
    for path in list_settings_files(cluster):
        path.unlink()
    for node in lost_nodes:
        erase_disk(node)
    shutil.copy(tmp_path / "map", map_path)

    run_exnode("meta", "recover", current_node["config"], "--accept-data-loss")
    recover_shard_0(cluster, stale_node)
    create_policy(root, "one-copy", 1)
    assert "one-copy" not in str(get_exnode(directory / "file"))
    assert (directory / "file").read_bytes() == b"first"
    create_policy(root, "two-copies", 2)
    assert "two-copies" in str(get_exnode(directory / "file"))
    save_file(directory / "file", b"second")
    assert [len(row["fragments"]) for row in get_exnode(directory / "file")["segments"]] == [2]


def test_job_does_not_skip_a_directory_that_a_lost_job_has_stamped(start_cluster):
    cluster = start_cluster(*CLUSTER_OPTIONS)
    root, stale_node = cluster.mounts[0], find_process(cluster, "meta0")
    directory = create_directory_on_shard_1(root)
    create_policy(root, "two-copies", 2)
    paths = [directory / f"file{index}" for index in range(3)]
    for path in paths:
        save_file(path, path.name.encode())
    time.sleep(0.5)  # Each node receives the directory and the policy.
    cluster.kill_processes([stale_node])
    create_policy(root, "one-copy", 1)
    migrate_paths("two-copies", directory)
    migrate_paths("one-copy", *paths)  # The directory keeps the first job's stamp and policy.
    cluster.stop()

    recover_shard_0(cluster, stale_node)
    wait_until(lambda: "one-copy" in list_settings(root)[1], 30, "a node has restored the policy")
    migrate_paths("two-copies", directory, timeout=60)
    for path in paths:
        assert [len(row["fragments"]) for row in get_exnode(path)["segments"]] == [2]
        assert path.read_bytes() == path.name.encode()
