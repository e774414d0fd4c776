"""QO7: a shard that has lost `start_trash` still keeps the files removed below a period."""

import time

import pytest

from backups import (ARCHIVER, accept_rollback, erase_data_directory, list_problems,
                     wait_for_restore_point)
from support import (LEASE_SECONDS, check_precondition, create_directory_on_shard, format_result,
                     make_depot_option, run_command, wait_until)

LOST_SHARD = 2


def accept_reported_rollbacks(cluster):
    """Depots report a rollback within a lease period, and each report needs an acceptance."""
    time.sleep(LEASE_SECONDS + 1)

    def try_accept():
        accept_rollback(cluster, check=False)
        return cluster.get_health() == "ok"

    check_precondition(wait_until(try_accept, 120, 1), f"problems={list_problems(cluster)}")


def restore_shard(cluster, shard):
    """Erases the nodes of `shard`, restores it, and recovers shards that have lost a majority."""
    nodes = cluster.list_processes(role="meta")
    survivors = [node for node in nodes if shard not in node["voter_of"]]
    cluster.stop()
    for node in nodes:
        if node not in survivors:
            erase_data_directory(cluster, node["name"])
            cluster.run_exnode("meta", "restore", node["config"], "--shards", shard,
                               "--from", cluster.get_data_directory(ARCHIVER))
    for other_shard in {number for node in survivors for number in node["voter_of"]}:
        voters = [node for node in survivors if other_shard in node["voter_of"]]
        if len(voters) == 1:
            cluster.run_exnode("meta", "recover", voters[0]["config"], "--shards", other_shard,
                               "--accept-data-loss")
    cluster.start_all()
    accept_reported_rollbacks(cluster)


@pytest.mark.parametrize("is_archived", [False, True], ids=["lost_start", "control"])
def test_removed_file_enters_the_trash(cluster, is_archived):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3), "--archiver",
                   "--meta-nodes=5", "--meta-shards=3")
    directory = create_directory_on_shard(cluster.mounts[0], "home", LOST_SHARD)
    (directory / "thesis").write_bytes(b"content")
    if is_archived:
        cluster.run_exnode("trash", "enable", ".")
    wait_for_restore_point(cluster)
    cluster.stop_processes(ARCHIVER)
    cluster.run_exnode("trash", "enable", ".")
    restore_shard(cluster, LOST_SHARD)
    check_precondition(cluster.query_json("trash", "show", directory)["keep_seconds"] > 0,
                       "the period was lost")
    run_command("rm", directory / "thesis")
    result = cluster.run_exnode("trash", "restore", directory / "thesis", check=False)
    assert result.returncode == 0, format_result(result)


@pytest.mark.parametrize("is_replicated", [False, True], ids=["lagging_survivor", "control"])
def test_removed_file_enters_the_trash_after_a_recovery(cluster, is_replicated):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3),
                   "--meta-nodes=5", "--meta-shards=3")
    directory = create_directory_on_shard(cluster.mounts[0], "home", LOST_SHARD)
    (directory / "thesis").write_bytes(b"content")
    check_precondition(cluster.get_processes()["meta4"]["voter_of"] == [LOST_SHARD],
                       f"meta4 is not a voter of only shard {LOST_SHARD}")
    if is_replicated:
        cluster.run_exnode("trash", "enable", ".")
    time.sleep(2)
    cluster.stop_processes("meta4")
    cluster.run_exnode("trash", "enable", ".")
    cluster.stop()
    for name in "meta2", "meta3":
        erase_data_directory(cluster, name)
    for name, shard in ("meta4", LOST_SHARD), ("meta1", 1):
        cluster.run_exnode("meta", "recover", cluster.get_config_path(name), "--shards", shard,
                           "--accept-data-loss")
    cluster.start_all()
    accept_reported_rollbacks(cluster)
    run_command("rm", directory / "thesis")
    result = cluster.run_exnode("trash", "restore", directory / "thesis", check=False)
    assert result.returncode == 0, format_result(result)
