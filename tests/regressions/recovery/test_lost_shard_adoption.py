"""The commands that a recovery of shard 0 lost are repeated, in either order."""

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
    return tuple(name for name, process in cluster.list_processes().items()
                 if shard in process["voter_of"])


def create_directory_on_shard(parent, shards):
    for index in range(200):
        directory = create_directory(parent / f"directory{index}")
        if directory.stat().st_ino >> SHARD_SHIFT in shards:
            return directory
    check_precondition(False, f"no new directory is on {shards=}")


def check_resumption_is_refused(cluster):
    result = cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss",
                                cwd=cluster.mounts[0], check=False)
    assert "--abandon-missing-shards" in result.stderr, format_result(result)


@pytest.mark.parametrize("steps", [(add_shards, add_nodes, add_shards),
                                   (add_nodes, check_resumption_is_refused, add_shards)],
                         ids=["shards_first", "early_resumption"])
def test_added_shard_returns_with_its_files(cluster, steps):
    """A shard whose replicas are all on added nodes keeps its files when the map regains it."""
    cluster.create("--no-throttle", "--migrators", 1, "--depot-capacity", "200MiB",
                   make_depot_option(ssd=3))
    parent = create_directory_on_shard(cluster.mounts[0], [3])
    cluster.start_all("--meta-nodes", 6)
    time.sleep(1)
    cluster.kill_processes("meta0")
    time.sleep(4)
    add_nodes(cluster)
    add_shards(cluster)
    shards = [shard for shard in (4, 5) if list_voters(cluster, shard) == ADDED_NAMES]
    path = create_directory_on_shard(parent, shards) / "file"
    path.write_text("content")
    time.sleep(2)

    cluster.stop_all()
    cluster.run_exnode("meta", "recover", cluster.get_config_path("meta0"), "--shards", 0,
                       "--accept-data-loss")
    for name in cluster.list_processes():
        if name not in ADDED_NAMES:  # As in the runbook, a node starts after its `meta add`.
            cluster.start_process(name)
    check_precondition(wait_until(lambda: cluster.query_json("status")["rolled_back_shards"], 20),
                       "the rollback was not detected")
    for run_step in steps:
        run_step(cluster)
    cluster.stop_processes("mount0")
    cluster.start_process("mount0")
    run_meta_command(cluster, "resume-reclamation", "--accept-data-loss")

    result = run_command("cat", path, timeout=20, check=False)
    exited_names = [name for name, process in cluster.list_processes().items()
                    if process["role"] == "meta" and not process["running"]]
    allocation_count = len(list(cluster.directory.glob("data/ssd-*/allocations/*")))
    assert result.stdout == "content" and not exited_names, (
        f"a read gave {format_result(result)}; {allocation_count=}, {exited_names=}")
