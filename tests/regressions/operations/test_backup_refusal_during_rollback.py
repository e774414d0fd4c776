"""NB6, NB7, NB8: until a rollback is accepted, a restore accepts an intact backup."""

import shutil
import time

import pytest

from backups import (ARCHIVER, accept_rollback, destroy_metadata, erase_data_directory, get_status,
                     list_names, restore_cluster, save_files, wait_for_restore_point)
from support import KIB, check_precondition, find_read_error, make_depot_option, wait_until

OPTIONS = ("--no-throttle", "--depot-capacity=128MiB", "--archiver", "--migrators=1",
           make_depot_option(3))
SINGLE_NODE_OPTIONS = (*OPTIONS, "--meta-nodes=1", "--meta-shards=1")


def start_all_but_archiver(cluster):
    for role in "meta", "depot", "migrator", "mount":
        for name in list_names(cluster, role):
            cluster.start_process(name)


def restore_intact_backup(cluster, files):
    """Returns the result of a restore without a flag, once all `files` have proved readable."""
    cluster.stop()
    result = cluster.run_exnode("cluster", "restore", cluster.directory, check=False)
    if result.returncode != 0:
        cluster.run_exnode("cluster", "restore", cluster.directory, "--use-outdated")
    cluster.start_all()
    check_precondition(not any(find_read_error(*item) for item in files.items()),
                       "the backup is not intact")
    return result


@pytest.mark.parametrize("delay_seconds", [pytest.param(12, id="late_depots"),
                                           pytest.param(0, id="control_prompt_depots")])
def test_late_depots_on_old_metadata_keep_newer_backup_valid(cluster, delay_seconds):
    """NB6."""
    cluster.create(*SINGLE_NODE_OPTIONS)
    [path] = save_files(cluster.mounts[0] / "old", file_count=1, size=100 * KIB)
    cluster.stop_processes(ARCHIVER)
    path.unlink()
    check_precondition(wait_until(lambda: get_status(cluster)["backup"]["held_bytes"], 40),
                       "no byte is held within 40 s")
    cluster.stop()
    data_directory = cluster.get_data_directory("meta0")
    shutil.copytree(data_directory, cluster.directory / "copy")
    cluster.start_all()
    files = save_files(cluster.mounts[0] / "new", file_count=1, size=100 * KIB)
    wait_for_restore_point(cluster)
    cluster.stop()
    shutil.rmtree(data_directory)
    (cluster.directory / "copy").rename(data_directory)
    cluster.start_process("meta0")
    time.sleep(delay_seconds)
    cluster.start_all()
    check_precondition(wait_until(lambda: get_status(cluster).get("rolled_back_shards"), 30),
                       "status reports no rollback")
    wait_until(lambda: get_status(cluster)["backup"]["state"] != "outdated", 8)
    result = restore_intact_backup(cluster, files)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("hold_limit", [pytest.param("10s", id="past_hold_limit"),
                                        pytest.param("24h", id="control_within_hold_limit")])
def test_rollback_of_one_shard_suspends_hold_limit(cluster, hold_limit):
    """NB7. No depot deletes a byte of any shard while shard 0 is rolled back."""
    cluster.create(*OPTIONS, "--meta-nodes=5", "--meta-shards=4")
    cluster.add_setting([ARCHIVER], f'hold_limit = "{hold_limit}"')
    files = save_files(cluster.mounts[0], file_count=8, size=100 * KIB)
    wait_for_restore_point(cluster)
    nodes = cluster.list_processes(role="meta")
    survivors = [node for node in nodes if 0 not in node["voter_of"]]
    cluster.stop()
    for shard in 1, 2, 3:
        voters = [node for node in survivors if shard in node["voter_of"]]
        if len(voters) == 1:
            cluster.run_exnode("meta", "recover", voters[0]["config"], "--shards", shard,
                               "--accept-data-loss")
    for node in nodes:
        if node not in survivors:
            erase_data_directory(cluster, node["name"])
            cluster.run_exnode("meta", "restore", node["config"], "--shards", 0,
                               "--from", cluster.get_data_directory(ARCHIVER))
    start_all_but_archiver(cluster)
    for path in files:
        path.unlink()
    time.sleep(18)
    result = restore_intact_backup(cluster, files)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("is_accepted", [pytest.param(False, id="rolled_back"),
                                         pytest.param(True, id="control_accepted")])
def test_current_backup_after_outdated_restore_is_accepted(cluster, is_accepted):
    """NB8. The marker is of a later generation than the restored metadata."""
    cluster.create(*SINGLE_NODE_OPTIONS)
    files = save_files(cluster.mounts[0], file_count=1, size=100 * KIB)
    wait_for_restore_point(cluster)
    destroy_metadata(cluster)
    cluster.run_exnode("cluster", "restore", cluster.directory)
    start_all_but_archiver(cluster)
    accept_rollback(cluster)
    cluster.run_exnode("archiver", "detach")
    destroy_metadata(cluster)
    restore_cluster(cluster, "--use-outdated")
    if is_accepted:
        accept_rollback(cluster)
    wait_for_restore_point(cluster)
    result = restore_intact_backup(cluster, files)
    assert result.returncode == 0, result.stderr
