"""NB9: the outdated marks cover a restore point that was stored after an abandoned restore."""

import shutil

import pytest

from backups import (accept_rollback, destroy_metadata, get_status, list_names, restore_cluster,
                     wait_for_restore_point)
from support import (MIB, check_precondition, find_read_error, make_content, make_depot_option,
                     wait_until)

CONTENT = make_content("file", MIB)
CASES = [pytest.param(True, id="abandoned_restore"), pytest.param(False, id="control_no_restore")]


def create_cluster(cluster):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--archiver", "--migrators=1",
                   "--meta-nodes=1", "--meta-shards=1", make_depot_option(3))
    return cluster.mounts[0] / "file"


def archive_file(cluster, path):
    path.write_bytes(CONTENT)
    wait_for_restore_point(cluster)
    check_precondition(wait_until(lambda: cluster.get_used_mib("ssd") >= 3, 20),
                       "the depots have not reported the 3 copies within 20 s")


def copy_metadata(cluster):
    cluster.stop()
    shutil.copytree(cluster.get_data_directory("meta0"), cluster.directory / "copy")


def return_to_copy(cluster, has_restore):
    """Starts all daemons but the archiver on the copy, optionally after steps 1 to 3 of Restore."""
    if has_restore:
        cluster.stop()
        restore_cluster(cluster)
        wait_for_restore_point(cluster)
    cluster.stop()
    shutil.rmtree(cluster.get_data_directory("meta0"))
    (cluster.directory / "copy").rename(cluster.get_data_directory("meta0"))
    for role in "meta", "depot", "migrator", "mount":
        for name in list_names(cluster, role):
            cluster.start_process(name)


def find_error_after_restore(cluster, path):
    """Returns None if the restore refuses the backup as outdated, or if `path` is readable."""
    fragment_directory = cluster.get_data_directory("ssd-0") / "allocations"
    check_precondition(
        wait_until(lambda: cluster.get_used_mib("ssd") == 0
                   and not any(fragment_directory.iterdir()), 30),
        "the depots have not deleted the 3 copies within 30 s")
    destroy_metadata(cluster)
    result = cluster.run_exnode("cluster", "restore", cluster.directory, check=False)
    if result.returncode != 0:
        check_precondition("outdated" in result.stderr, f"stderr={result.stderr!r}")
        return None
    cluster.start_all()
    read_error = find_read_error(path, CONTENT)
    return read_error and f"{read_error=}, stderr={result.stderr!r}"


@pytest.mark.parametrize("has_restore", CASES)
def test_accepted_rollback_outdates_backup(cluster, has_restore):
    path = create_cluster(cluster)
    copy_metadata(cluster)
    cluster.start_all()
    archive_file(cluster, path)
    return_to_copy(cluster, has_restore)
    check_precondition(wait_until(lambda: get_status(cluster).get("rolled_back_shards"), 30),
                       "status reports no rollback")
    accept_rollback(cluster)
    assert find_error_after_restore(cluster, path) is None


@pytest.mark.parametrize("has_restore", CASES)
def test_detach_on_newest_metadata_outdates_backup(cluster, has_restore):
    """The copy has every change, so no rollback is reported."""
    path = create_cluster(cluster)
    archive_file(cluster, path)
    copy_metadata(cluster)
    return_to_copy(cluster, has_restore)
    cluster.run_exnode("archiver", "detach")
    path.unlink()
    assert find_error_after_restore(cluster, path) is None
