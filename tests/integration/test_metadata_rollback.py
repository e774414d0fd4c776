"""Metadata that is older than what depots have seen frees nothing and reuses no ID (I1, I6)."""

import os
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from fault_support import (LEASE_PERIOD, find_process, get_allocation_path, keep_killed,
                           list_fragments, restart_processes, save_file)
from support import MIB, generate_bytes

from harness.cluster import migrate_paths, run_exnode, run_exnode_json, wait_until
from harness.faults import copy_disk, erase_disk, pause_processes, restore_disk

COMMON_OPTIONS = ("--lease-period", f"{LEASE_PERIOD}s", "--no-throttle", "--migrators", 1)
CLUSTER_OPTIONS = (*COMMON_OPTIONS, "--meta-shards", 2)
MIRROR_DEPOTS = ("--depots", "ssd=3,capacity=0,archive=0")
CODING_DEPOTS = ("--depots", "ssd=3,capacity=9,archive=0")


def write_files(cluster, prefix, file_count=4):
    contents = {cluster.mounts[0] / f"{prefix}{index}/file": generate_bytes(2 * MIB,
                                                                            f"{prefix}{index}")
                for index in range(file_count)}
    for path, data in contents.items():
        path.parent.mkdir()
        save_file(path, data)
    return contents


def list_fragment_paths(cluster, paths):
    return {get_allocation_path(cluster, row) for path in paths for row in list_fragments(path)}


def list_ids(paths):
    return ({("inode", inode.stat().st_ino) for path in paths for inode in (path, path.parent)}
            | {("allocation", row["allocation"]) for path in paths for row in list_fragments(path)})


def copy_disks(nodes, directory):
    directory.mkdir()
    for node in nodes:
        copy_disk(node, directory / node["name"])


def restore_disks(nodes, directory):
    for node in nodes:
        restore_disk(node, directory / node["name"])


def get_status(cluster):
    return run_exnode_json("status", "--mount", cluster.mounts[0], check=False)


def check_rollback_is_reported(cluster, fragment_paths):
    """Wait out a lease period; all of `fragment_paths` must remain, and the alert must be up."""
    time.sleep(LEASE_PERIOD)
    assert all(path.exists() for path in fragment_paths), "I6: a depot deleted live data"
    status = wait_until(lambda: (status := get_status(cluster))["rolled_back_shards"] and status,
                        30, "the status shows the rollback")
    assert status["health"] == "critical"
    assert any("resume-reclamation" in problem["action"] for problem in status["problems"])
    wait_until(lambda: cluster.sum_metric("exnode_depot_rolled_back_shards", role="depot"), 30,
               "the metric shows the rollback")
    return status["rolled_back_shards"]


def wait_until_deleted(fragment_paths):
    wait_until(lambda: not any(path.exists() for path in fragment_paths), 30, "space is reclaimed")


def count_replica_deletions(cluster):
    return sum(cluster.read_logs(node["name"]).count("deleting the replica")
               for node in cluster.list_processes(role="meta"))


def resume_reclamation(cluster):
    run_exnode("meta", "resume-reclamation", "--accept-data-loss", "--mount", cluster.mounts[0])


def exhaust_inodes(data_directory):
    """Leave a stopped depot's tmpfs as an upgrade on a full disk does: without a position file."""
    (data_directory / "shard_positions").unlink(missing_ok=True)
    usage = os.statvfs(data_directory)
    subprocess.run(["mount", "-o", f"remount,nr_inodes={usage.f_files - usage.f_ffree}",
                    data_directory], check=True)


def test_migrated_files_survive_a_run_on_an_old_copy(start_cluster, tmp_path):
    cluster = start_cluster(*CLUSTER_OPTIONS, *CODING_DEPOTS)
    nodes = cluster.list_processes(role="meta")
    contents = write_files(cluster, "early")
    cluster.stop()
    copy_disks(nodes, tmp_path / "old")
    cluster.start()
    migrate_paths("capacity", *contents)
    contents |= write_files(cluster, "late")
    fragment_paths, ids = list_fragment_paths(cluster, contents), list_ids(contents)
    cluster.stop()
    copy_disks(nodes, tmp_path / "current")

    restore_disks(nodes, tmp_path / "old")
    cluster.start()
    other_contents = write_files(cluster, "other", 12)
    assert not list_ids(other_contents) & ids, "I1: an ID was issued twice"
    assert all(path.read_bytes() == data for path, data in other_contents.items())
    cluster.stop()
    cluster.start()
    check_rollback_is_reported(cluster, fragment_paths)

    cluster.stop()
    restore_disks(nodes, tmp_path / "current")
    cluster.start()
    assert all(path.read_bytes() == data for path, data in contents.items())


@pytest.mark.parametrize("renewal_wait", [0, LEASE_PERIOD / 2])
def test_stored_position_proves_a_rollback_after_the_log_has_grown(start_cluster, tmp_path,
                                                                   renewal_wait):
    """The lost changes issue no allocation ID: they append to a segment that the copy has open."""
    cluster = start_cluster(*CLUSTER_OPTIONS, *MIRROR_DEPOTS)
    nodes, depots = cluster.list_processes(role="meta"), cluster.list_processes(role="depot")
    root = cluster.mounts[0]
    save_file(root / "first", b"in the copy")
    with pause_processes(nodes):
        copy_disks(nodes, tmp_path / "old")
    save_file(root / "second", b"after the copy")
    fragment_paths = list_fragment_paths(cluster, [root / "second"])
    time.sleep(renewal_wait)
    cluster.kill_processes(cluster.list_processes())

    restore_disks(nodes, tmp_path / "old")
    cluster.start_processes([*nodes, find_process(cluster, "mount0")])
    (root / "first").unlink()
    for index in range(300):
        (root / f"empty{index}").touch()
    cluster.start_processes(depots[:-1])
    assert 0 in check_rollback_is_reported(cluster, fragment_paths)

    assert run_exnode("meta", "resume-reclamation", "--mount", root, check=False).returncode == 2
    resume_reclamation(cluster)
    cluster.start()  # The last depot has missed the whole incident.
    wait_until_deleted(fragment_paths)
    assert get_status(cluster)["rolled_back_shards"] == []


def test_depot_frees_nothing_until_it_has_stored_the_position(start_cluster):
    cluster = start_cluster(*CLUSTER_OPTIONS, *MIRROR_DEPOTS)
    depot = cluster.list_processes(role="depot")[0]
    paths = write_files(cluster, "directory")
    fragment_paths = list_fragment_paths(cluster, paths)
    kept_paths = {path for path in fragment_paths if path.is_relative_to(depot["data_dir"])}
    position_path = Path(depot["data_dir"]) / "shard_positions"
    with keep_killed(cluster, [depot]):
        position_path.unlink(missing_ok=True)
        position_path.symlink_to("absent/file")  # Reads find no file, and writes fail.
    for path in paths:
        path.unlink()

    wait_until_deleted(fragment_paths - kept_paths)
    wait_until(lambda: "frees no space" in str(get_status(cluster))
               or not all(path.exists() for path in kept_paths), 30, "the depot has renewed")
    assert kept_paths and all(path.exists() for path in kept_paths)
    position_path.unlink()
    wait_until_deleted(kept_paths)


def test_full_depot_frees_space_and_then_proves_a_rollback(start_faulty_cluster, tmp_path):
    cluster = start_faulty_cluster(*COMMON_OPTIONS, *MIRROR_DEPOTS, "--meta-shards", 1)
    cluster.move_to_own_disk(cluster.list_processes(role="depot")[0], size="256M")
    nodes = cluster.list_processes(role="meta")
    depot = cluster.list_processes(role="depot")[0]
    data_directory, mount = Path(depot["data_dir"]), find_process(cluster, "mount0")
    path = cluster.mounts[0] / "file"
    save_file(path, generate_bytes(50000, "file"))
    [fragment_path] = [fragment for fragment in list_fragment_paths(cluster, [path])
                       if fragment.is_relative_to(data_directory)]
    cluster.stop()
    copy_disks(nodes, tmp_path / "old")

    exhaust_inodes(data_directory)
    with open(fragment_path, "rb") as fragment:  # Its inode stays in use after the deletion.
        cluster.start_processes([*nodes, depot, mount])
        path.unlink()
        wait_until_deleted([fragment_path])
        wait_until(lambda: os.fstat(fragment.fileno()).st_blocks == 0, 30, "the blocks are free")
        cluster.kill_processes(cluster.list_processes(running=True))
    assert not (data_directory / "shard_positions").exists()

    restore_disks(nodes, tmp_path / "old")
    cluster.start_processes([*nodes, depot, mount])
    wait_until(lambda: get_status(cluster)["rolled_back_shards"] == [0], 30,
               "the status shows the rollback")


def test_writer_position_survives_checkpoints_on_a_full_disk(start_faulty_cluster, tmp_path):
    cluster = start_faulty_cluster(*COMMON_OPTIONS, *MIRROR_DEPOTS, "--meta-shards", 1)
    cluster.move_to_own_disk(cluster.list_processes(role="depot")[0], size="256M")
    nodes, depot = cluster.list_processes(role="meta"), cluster.list_processes(role="depot")[0]
    processes = cluster.list_processes()
    save_file(cluster.mounts[0] / "first", b"in the copy")
    with pause_processes(nodes):
        copy_disks(nodes, tmp_path / "old")
    save_file(cluster.mounts[0] / "second", b"after the copy")
    cluster.kill_processes(processes)

    exhaust_inodes(Path(depot["data_dir"]))
    cluster.start_processes([depot])  # Its first checkpoint empties the journal.
    restart_processes(cluster, name=depot["name"])
    restore_disks(nodes, tmp_path / "old")
    cluster.start_processes([*nodes, find_process(cluster, "mount0")])
    wait_until(lambda: get_status(cluster)["rolled_back_shards"] == [0], 30,
               "the status shows the rollback")


def test_rollback_under_running_depots_and_mounts(start_cluster, tmp_path):
    cluster = start_cluster(*CLUSTER_OPTIONS, *CODING_DEPOTS, "--mounts", 2)
    nodes = cluster.list_processes(role="meta")
    path, migrated_path = write_files(cluster, "early", 2)
    with pause_processes(nodes):
        copy_disks(nodes, tmp_path / "old")
    lost_data, new_data = generate_bytes(5 * MIB, "lost"), generate_bytes(5 * MIB, "new")
    save_file(path, lost_data)
    assert path.read_bytes() == lost_data
    migrate_paths("capacity", migrated_path)
    migrator = find_process(cluster, "migrator0")
    fragment_paths = list_fragment_paths(cluster, [path])
    cluster.kill_processes([*nodes, find_process(cluster, "mount1")])
    restore_disks(nodes, tmp_path / "old")
    cluster.start()

    # The file reaches the version that mount0 has cached, with other bytes.
    save_file(cluster.mounts[1] / path.relative_to(cluster.mounts[0]), new_data)
    with pytest.raises(OSError, match="Input/output error"):
        path.read_bytes()
    assert "restart the mount" in cluster.read_logs("mount0")
    wait_until(lambda: not cluster.list_processes(pid=migrator["pid"], running=True), 30,
               "the migrator exits")
    assert "restart the mount or migrator" in cluster.read_logs("migrator0")
    check_rollback_is_reported(cluster, fragment_paths)
    restart_processes(cluster, name="mount0")
    assert path.read_bytes() == new_data


def test_only_the_shard_with_a_lossy_recovery_is_marked(start_cluster, tmp_path):
    cluster = start_cluster(*CLUSTER_OPTIONS, *MIRROR_DEPOTS, "--meta-nodes", 4)
    [current_node], [restored_node], lost_nodes = (
        cluster.list_processes(voter_of=shards) for shards in ([0], [1], [0, 1]))
    paths = {path.stat().st_ino >> 48: path for path in write_files(cluster, "directory")}
    with pause_processes([restored_node]):
        copy_disk(restored_node, tmp_path / "disk")
    save_file(paths[1], generate_bytes(5 * MIB, "lost"))
    fragment_paths = {shard: list_fragment_paths(cluster, [path]) for shard, path in paths.items()}
    cluster.kill_processes(cluster.list_processes(role="depot"))
    time.sleep(1)  # Each node receives all that the depots have seen.
    cluster.kill_processes(cluster.list_processes(running=True))
    for node in lost_nodes:
        erase_disk(node)
    restore_disk(restored_node, tmp_path / "disk")
    for node in (current_node, restored_node):
        run_exnode("meta", "recover", node["config"], "--accept-data-loss")
    cluster.start()

    for path in cluster.mounts[0].glob("*/file"):
        path.unlink()
    assert check_rollback_is_reported(cluster, fragment_paths[0] | fragment_paths[1]) == [1]
    resume_reclamation(cluster)
    wait_until_deleted(fragment_paths[0] | fragment_paths[1])
    wait_until(lambda: get_status(cluster)["health"] == "ok", 30, "the status is ok")


def test_forced_recovery_keeps_a_commit_that_nobody_else_saw(start_cluster, tmp_path):
    cluster = start_cluster(*COMMON_OPTIONS, *MIRROR_DEPOTS, "--meta-shards", 1)
    processes = cluster.list_processes()
    survivor = cluster.find_leader(0)
    path = cluster.mounts[0] / "file"
    with open(path, "wb", buffering=0) as file:
        file.write(b"in the copy")
        os.fsync(file.fileno())
        fragment_paths = list_fragment_paths(cluster, [path])
        with pause_processes(cluster.list_processes(role="meta")):
            copy_disk(survivor, tmp_path / "disk")
        file.write(b"after the copy")
        os.fsync(file.fileno())
    cluster.kill_processes(processes)
    for node in cluster.list_processes(role="meta"):
        erase_disk(node)
    restore_disk(survivor, tmp_path / "disk")
    run_exnode("meta", "recover", survivor["config"], "--accept-data-loss")
    cluster.start()
    path.unlink()
    assert check_rollback_is_reported(cluster, fragment_paths) == [0]


def test_old_cluster_map_loses_no_replica_shard_or_depot(start_cluster):
    """Shard 0 alone goes back to a time before nodes, shards and depots were added."""
    cluster = start_cluster(*COMMON_OPTIONS, *MIRROR_DEPOTS, "--meta-shards", 4)
    root, stale_node = cluster.mounts[0], find_process(cluster, "meta0")
    directory = next(path.parent for path in write_files(cluster, "early")
                     if path.stat().st_ino >> 48)
    cluster.options = ("--meta-nodes", 6)
    cluster.start()
    time.sleep(1)  # Each node receives the directories.
    cluster.kill_processes([stale_node])
    wait_until(lambda: "meta0 is down" in str(get_status(cluster)), 30, "the node is down")

    nodes, depots = cluster.list_processes(role="meta"), cluster.list_processes(role="depot")
    for node in nodes[3:]:
        run_exnode("meta", "add", node["config"], cwd=root)
    run_exnode("meta", "shards", 5, cwd=root)
    for depot in depots[1:]:  # Each gets a new ID.
        with keep_killed(cluster, [depot]):
            erase_disk(depot)
    wait_until(lambda: get_status(cluster)["shards"] == 5
               and all(node["voter_of"] for node in cluster.list_processes(role="meta")[3:]),
               60, "the cluster has grown")
    contents = {}
    while {path.stat().st_ino >> 48 for path in contents} != {1, 2, 3, 4}:
        path = Path(tempfile.mkdtemp(dir=directory)) / "file"
        if path.parent.stat().st_ino >> 48:
            contents[path] = generate_bytes(1000, str(len(contents)))
            save_file(path, contents[path])
    cluster.stop()

    run_exnode("meta", "recover", stale_node["config"], "--shards", 0, "--accept-data-loss")
    deletion_count = count_replica_deletions(cluster)
    cluster.start_processes([stale_node, *reversed(depots)])
    cluster.start_processes(cluster.list_processes(running=False))
    assert 0 in check_rollback_is_reported(cluster, [])
    assert get_status(cluster)["shards"] == 4
    run_exnode("meta", "shards", 5, cwd=root)
    wait_until(lambda: get_status(cluster).get("shards") == 5, 60, "shard 4 is back")
    assert count_replica_deletions(cluster) == deletion_count
    cluster.kill_processes([find_process(cluster, depots[0]["name"])])
    assert all(path.read_bytes() == data for path, data in contents.items())

    resume_reclamation(cluster)
    wait_until(lambda: count_replica_deletions(cluster) > deletion_count, 30,
               "the replicas that have moved back are deleted")
