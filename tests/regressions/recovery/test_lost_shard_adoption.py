"""The commands that a recovery of shard 0 lost are repeated, in either order."""

import os
import time

import pytest

from support import (check_precondition, create_directory, format_result, make_depot_option,
                     run_command, wait_until)

ADDED_NAMES = ("meta3", "meta4", "meta5")
SHARD_COUNT = 6
SHARD_SHIFT = 48


def run_meta_command(cluster, *arguments):
    """Runs `exnode meta ARGUMENTS`, which may refuse, and waits for its effect."""
    cluster.run_exnode("meta", *arguments, cwd=cluster.mounts[0], timeout=10, check=False)
    time.sleep(2 if arguments[0] == "add" else 6)


def add_nodes(cluster):
    for name in ADDED_NAMES:
        run_meta_command(cluster, "add", cluster.get_config_path(name))
        cluster.start_process(name, check=False)


def add_shards(cluster):
    run_meta_command(cluster, "shards", SHARD_COUNT)


def list_voters(cluster, shard):
    return tuple(name for name, process in cluster.get_processes().items()
                 if shard in process["voter_of"])


def create_directory_on_shard(parent, shards):
    for index in range(200):
        directory = create_directory(parent / f"directory{index}")
        if directory.stat().st_ino >> SHARD_SHIFT in shards:
            return directory
        directory.rmdir()
    check_precondition(False, f"no new directory is on {shards=}")


def check_resumption_is_refused(cluster):
    result = cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss",
                                cwd=cluster.mounts[0], check=False)
    assert "--abandon-missing-shards" in result.stderr, format_result(result)


def add_shard_without_survivor(cluster):
    """Returns a directory that only added nodes store. meta0 has missed their addition."""
    cluster.create("--no-throttle", "--migrators", 1, "--depot-capacity", "200MiB",
                   make_depot_option(ssd=3))
    parent = create_directory_on_shard(cluster.mounts[0], [3])
    cluster.start_all("--meta-nodes", 6)
    time.sleep(1)
    cluster.kill_by_name("meta0")
    time.sleep(4)
    add_nodes(cluster)
    add_shards(cluster)
    check_precondition(
        wait_until(lambda: cluster.query_json("status").get("shards") == SHARD_COUNT, 30),
        "the added shards do not serve")
    shards = [shard for shard in (4, 5) if list_voters(cluster, shard) == ADDED_NAMES]
    return create_directory_on_shard(parent, shards)


def recover_survivor(cluster):
    time.sleep(2)
    cluster.stop()
    cluster.run_exnode("meta", "recover", cluster.get_config_path("meta0"), "--shards", 0,
                       "--accept-data-loss")
    for name in cluster.get_processes():
        if name not in ADDED_NAMES:  # As in the runbook, a node starts after its `meta add`.
            cluster.start_process(name)
    check_precondition(wait_until(lambda: cluster.query_json("status")["rolled_back_shards"], 20),
                       "the rollback was not detected")


@pytest.mark.parametrize("steps", [(add_shards, add_nodes, add_shards),
                                   (add_nodes, check_resumption_is_refused, add_shards)],
                         ids=["shards_first", "early_resumption"])
def test_added_shard_returns_with_its_files(cluster, steps):
    """A shard whose replicas are all on added nodes keeps its files when the map regains it."""
    path = add_shard_without_survivor(cluster) / "file"
    path.write_text("content")
    recover_survivor(cluster)
    for run_step in steps:
        run_step(cluster)
    cluster.stop_processes("mount0")
    cluster.start_process("mount0")
    run_meta_command(cluster, "resume-reclamation", "--accept-data-loss")

    result = run_command("cat", path, timeout=20, check=False)
    exited_names = [name for name, process in cluster.get_processes().items()
                    if process["role"] == "meta" and not process["running"]]
    allocation_count = len(list(cluster.directory.glob("data/ssd-*/allocations/*")))
    assert result.stdout == "content" and not exited_names, (
        f"a read gave {format_result(result)}; {allocation_count=}, {exited_names=}")


@pytest.mark.parametrize("data_size", [0, 1])
def test_abandoned_shard_that_returns_keeps_its_links(cluster, data_size):
    """The acceptance precedes the return of the shard, which depots list if `data_size` > 0."""
    directory = add_shard_without_survivor(cluster)
    path, link = directory.parent / "file", directory / "link"
    path.write_text("content")
    os.link(path, link)
    (directory / "data").write_bytes(b"x" * data_size)
    recover_survivor(cluster)
    add_nodes(cluster)
    cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss",
                       "--abandon-missing-shards", cwd=cluster.mounts[0])
    assert link.stat().st_nlink == 2
    assert "STEP_SET_LINKS" not in cluster.read_logs("meta*"), "link_count was lowered meanwhile"
    path.unlink()
    assert link.read_text() == "content"


def test_shard_that_returns_after_acceptance_is_repaired(cluster):
    """No other shard references the lost one, as a symlink records only its newest name."""
    directory = add_shard_without_survivor(cluster)
    (directory.parent / "old").symlink_to("target")
    os.link(directory.parent / "old", directory / "link", follow_symlinks=False)
    path = (directory.parent / "old").rename(directory.parent / "new")
    directory.rename(cluster.mounts[0] / "lost_name")
    recover_survivor(cluster)
    add_nodes(cluster)
    cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss", cwd=cluster.mounts[0])
    add_shards(cluster)
    link = cluster.mounts[0] / "lost_name" / "link"
    assert wait_until(link.is_symlink, 60), cluster.query_json("fsck")["problems"]
    path.unlink()
    assert link.lstat().st_nlink == 1


def test_recovered_map_deletes_no_replica_before_a_depot_renews(cluster):
    """Replicas move back to the nodes of the old map, whose rollback no depot has reported yet."""
    add_shard_without_survivor(cluster)
    cluster.stop()
    deletion_count = cluster.read_logs("meta*").count("deleting the replica")
    cluster.run_exnode("meta", "recover", cluster.get_config_path("meta0"), "--shards", 0,
                       "--accept-data-loss")
    for name in ("meta0", "meta1", "meta2", *ADDED_NAMES):
        cluster.start_process(name)
    is_kept = wait_until(lambda: "no depot has renewed" in cluster.read_logs("meta*"), 30)
    assert cluster.read_logs("meta*").count("deleting the replica") == deletion_count
    assert is_kept
