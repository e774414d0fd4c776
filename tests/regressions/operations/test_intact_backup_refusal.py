"""NB4, NB5: a restore accepts a backup of which no segment is lost."""

import pytest

from backups import (ARCHIVER, create_released_cluster, destroy_metadata, erase_data_directory,
                     get_status, list_names, upgrade_processes, wait_for_format_version,
                     wait_for_restore_point)
from support import (KIB, check_precondition, find_read_error, make_content, make_depot_option,
                     wait_until)

OPTIONS = ("--no-throttle", "--depot-capacity=128MiB", "--archiver", "--migrators=1",
           "--meta-nodes=1", "--meta-shards=1", make_depot_option(3))
CONTENT = make_content("file", 100 * KIB)


def archive_file(cluster):
    """Returns the path of a file in the backup, and leaves the archiver stopped."""
    path = cluster.mounts[0] / "file"
    path.write_bytes(CONTENT)
    wait_for_restore_point(cluster)
    cluster.stop_processes(ARCHIVER)
    return path


def wait_for_held_bytes(cluster):
    check_precondition(wait_until(lambda: get_status(cluster)["backup"]["held_bytes"], 40),
                       "no byte is held within 40 s")


def restore_intact_backup(cluster, path, timeout):
    """Waits up to `timeout` for a mark, and returns the result of a restore without a flag."""
    wait_until(lambda: get_status(cluster)["backup"]["state"] == "outdated", timeout)
    destroy_metadata(cluster)
    for name in list_names(cluster, "depot"):
        check_precondition(any(cluster.get_data_directory(name).iterdir()), f"{name} is empty")
    result = cluster.run_exnode("cluster", "restore", cluster.directory, check=False)
    if result.returncode != 0:
        cluster.run_exnode("cluster", "restore", cluster.directory, "--use-outdated")
    cluster.start_all()
    check_precondition(find_read_error(path, CONTENT) is None, "the backup is not intact")
    return result


@pytest.mark.parametrize("stopped_count", [pytest.param(3, id="three_depots"),
                                           pytest.param(2, id="control_two_depots")])
def test_depot_outage_before_metadata_loss_keeps_backup_valid(cluster, stopped_count):
    """NB4. The depots only stop, and the metadata nodes are lost before the depots return."""
    cluster.create(*OPTIONS)
    path = archive_file(cluster)
    path.unlink()
    wait_for_held_bytes(cluster)
    cluster.stop_processes(*list_names(cluster, "depot")[:stopped_count])
    result = restore_intact_backup(cluster, path, timeout=15)
    assert result.returncode == 0, result.stderr


def test_outage_of_a_minority_of_depots_keeps_backup_valid(cluster):
    cluster.create(*OPTIONS[:-1], make_depot_option(7))
    path = archive_file(cluster)
    names = cluster.list_fragment_depots(path)
    path.unlink()
    wait_for_held_bytes(cluster)
    cluster.stop_processes(*names)
    result = restore_intact_backup(cluster, path, timeout=60)
    assert result.returncode == 0, result.stderr


@pytest.mark.upgrade
@pytest.mark.parametrize("is_upgraded_first", [pytest.param(False, id="held_at_version_4"),
                                               pytest.param(True, id="control_held_at_version_5")])
def test_one_replaced_disk_before_upgrade_keeps_backup_valid(cluster, is_upgraded_first):
    """NB5."""
    def upgrade_metadata():
        upgrade_processes(cluster, "meta0")
        wait_for_format_version(cluster)

    create_released_cluster(cluster, 4, *OPTIONS)
    path = archive_file(cluster)
    if is_upgraded_first:
        upgrade_metadata()
    cluster.kill_by_name("ssd-0")
    erase_data_directory(cluster, "ssd-0")
    cluster.start_process("ssd-0")
    wait_for_held_bytes(cluster)
    if not is_upgraded_first:
        upgrade_metadata()
    result = restore_intact_backup(cluster, path, timeout=8)
    assert result.returncode == 0, result.stderr
