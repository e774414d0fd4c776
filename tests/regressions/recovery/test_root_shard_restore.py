"""NO2, NO3: a project or snapshot that a restore of shard 0 has lost leaves no state behind."""

import os

import pytest

from harness.backup import wait_for_restore_point
from harness.faults import erase_disk
from support import (MIB, capture_error, create_directory_on_shard, make_depot_option,
                     wait_until)

SHARD_COUNT = 4
CASES = [pytest.param(False, id="after_restore_point"),
         pytest.param(True, id="control_before_restore_point")]


def create_tree(cluster):
    """Returns a directory on shard 2, and a subdirectory with one file on each shard."""
    cluster.create("--no-throttle", "--archiver", "--meta-nodes=5", "--depot-capacity=128MiB",
                   make_depot_option(3))
    root = create_directory_on_shard(cluster.mounts[0], "lab", 2)
    directories = [create_directory_on_shard(root, str(shard), shard)
                   for shard in range(SHARD_COUNT)]
    for directory in directories:
        (directory / "file").write_bytes(b"x" * MIB)
    return root, directories


def run_beside_archiver(cluster, is_archived, *arguments):
    """Runs an exnode command, and leaves the archiver stopped."""
    if is_archived:
        cluster.run_exnode(*arguments)
    wait_for_restore_point(cluster)
    cluster.stop_processes("archiver0")
    if not is_archived:
        cluster.run_exnode(*arguments)


def restore_root_shard(cluster):
    """Erases the three nodes of shard 0, and follows "Restore" in docs/backup.md."""
    nodes = cluster.list_processes(role="meta")
    survivors = [node for node in nodes if 0 not in node["voter_of"]]
    cluster.stop()
    for shard in range(1, SHARD_COUNT):
        voters = [node for node in survivors if shard in node["voter_of"]]
        if len(voters) == 1:
            cluster.run_exnode("meta", "recover", voters[0]["config"], "--shards", shard,
                               "--accept-data-loss")
    for node in nodes:
        if node not in survivors:
            erase_disk(node)
            cluster.run_exnode("meta", "restore", node["config"], "--shards", 0,
                               "--from", cluster.get_data_directory("archiver0"))
    cluster.start_all()
    cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss",
                       "--mount", cluster.mounts[0])


@pytest.mark.parametrize("is_archived", CASES)
def test_recreated_project_covers_its_tree(cluster, is_archived):
    """NO2."""
    root, directories = create_tree(cluster)
    run_beside_archiver(cluster, is_archived, "project", "create", "lab", root)
    restore_root_shard(cluster)
    cluster.run_exnode("project", "delete", "lab", check=False)
    cluster.run_exnode("project", "create", "lab", root)
    charged_bytes = cluster.query_json("project", "list")["projects"][0]["bytes"]
    errors = [capture_error(os.rename, directory / "file", root / f"file{directory.name}")
              for directory in directories]
    assert (charged_bytes, errors) == (SHARD_COUNT * MIB, [None] * SHARD_COUNT)


@pytest.mark.parametrize("is_archived", CASES)
def test_no_bytes_are_kept_without_a_snapshot(cluster, is_archived):
    """NO3."""
    def get_snapshot_bytes():
        return sum(row["bytes"] for row in cluster.query_json("usage")["usage"]
                   if (row["type"], row["name"]) == ("user", "(snapshots)"))

    _, directories = create_tree(cluster)
    run_beside_archiver(cluster, is_archived, "snapshot", "create", "daily")
    for directory in directories:
        (directory / "file").unlink()
    restore_root_shard(cluster)
    for snapshot in cluster.query_json("snapshot", "list")["snapshots"]:
        cluster.run_exnode("snapshot", "delete", snapshot["name"])
    assert wait_until(lambda: get_snapshot_bytes() == 0, 15), f"{get_snapshot_bytes()=}"
