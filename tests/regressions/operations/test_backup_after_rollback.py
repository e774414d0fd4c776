"""The state of the archiver's newer backup while and after the cluster runs on older metadata."""

import shutil

import pytest

from backups import (ARCHIVER, accept_rollback, destroy_metadata, get_status, list_names,
                     save_files, wait_for_restore_point)
from small_cluster import add_setting
from support import (KIB, MIB, check_precondition, find_read_error, format_result,
                     make_depot_option, wait_until)

OPTIONS = ("--no-throttle", "--depot-capacity=256MiB", make_depot_option(3), "--archiver")


def start_all_but_archiver(cluster):
    for role in "meta", "depot", "migrator", "mount":
        for name in list_names(cluster, role):
            cluster.start_process(name)


def copy_metadata(cluster):
    cluster.stop()
    for name in list_names(cluster, "meta"):
        shutil.copytree(cluster.get_data_directory(name), cluster.directory / f"{name}.copy")
    cluster.start_all()


def return_to_metadata_copy(cluster):
    cluster.stop()
    for name in list_names(cluster, "meta"):
        shutil.rmtree(cluster.get_data_directory(name))
        (cluster.directory / f"{name}.copy").rename(cluster.get_data_directory(name))


def wait_for_rollback(cluster):
    check_precondition(wait_until(lambda: get_status(cluster).get("rolled_back_shards"), 30),
                       "status reports no rollback")


def overwrite_first_block(files):
    for path in files:
        with open(path, "r+b") as file:
            file.write(bytes(4 * KIB))


@pytest.mark.parametrize("is_rollback_accepted", [
    pytest.param(True, id="accepted"),
    pytest.param(False, id="control_not_accepted"),
])
def test_restore_refuses_backup_whose_bytes_an_accepted_rollback_has_freed(
        cluster, is_rollback_accepted):
    """A restore without --use-outdated is refused, or leaves every older file readable."""
    cluster.create(*OPTIONS)
    files = save_files(cluster.mounts[0], file_count=8, size=MIB)
    copy_metadata(cluster)
    overwrite_first_block(files)
    wait_for_restore_point(cluster)
    return_to_metadata_copy(cluster)
    start_all_but_archiver(cluster)
    wait_for_rollback(cluster)
    if is_rollback_accepted:
        accept_rollback(cluster)
        check_precondition(
            wait_until(lambda: cluster.query_json("fsck")["unreferenced_bytes"] == 0, 30),
            "depots keep the bytes of the lost changes")
    check_precondition(not any(find_read_error(*item) for item in files.items()),
                       "a file is unreadable before the restore")
    backup_state = get_status(cluster)["backup"]["state"]
    destroy_metadata(cluster)
    result = cluster.run_exnode("cluster", "restore", cluster.directory, check=False)
    if result.returncode != 0 and "outdated" in result.stderr:
        return
    cluster.start_all()
    errors = [find_read_error(path, bytes(4 * KIB) + content[4 * KIB:])
              for path, content in files.items()]
    assert not any(errors), f"{errors=}, {backup_state=}, restore: {format_result(result)}"


@pytest.mark.parametrize("hold_limit", [
    pytest.param("10s", id="copy_older_than_hold_limit"),
    pytest.param("24h", id="control_copy_within_hold_limit"),
])
def test_newer_backup_stays_restorable_until_rollback_is_accepted(cluster, hold_limit):
    """No depot frees a byte during the rollback, so the runbook's restore needs no flag."""
    cluster.create(*OPTIONS)
    add_setting(cluster, ARCHIVER, f'hold_limit = "{hold_limit}"')
    wait_for_restore_point(cluster)
    copy_metadata(cluster)
    save_files(cluster.mounts[0], file_count=8, size=MIB)
    wait_for_restore_point(cluster)
    return_to_metadata_copy(cluster)
    cluster.start_all()
    wait_for_rollback(cluster)
    wait_until(lambda: get_status(cluster)["backup"]["state"] == "outdated", 20)
    cluster.stop()
    result = cluster.run_exnode("cluster", "restore", cluster.directory, check=False)
    assert result.returncode == 0, format_result(result)
