"""NB1, NB3: disks that are lost one after another outdate the backup in every state of a shard."""

import time

import pytest

from backups import (ARCHIVER, accept_rollback, destroy_metadata, erase_data_directory, get_status,
                     list_names, restore_cluster, wait_for_restore_point)
from support import (KIB, capture_error, check_precondition, find_read_error, make_content,
                     make_depot_option, run_command, wait_until)

CONTENT = make_content("file", 100 * KIB)


def create_file(cluster):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--archiver", "--migrators=1",
                   "--meta-nodes=1", "--meta-shards=1", make_depot_option(6))
    path = cluster.mounts[0] / "file"
    path.write_bytes(CONTENT)
    wait_for_restore_point(cluster)
    return path


def lose_disks(cluster, path):
    """Erases each depot of `path` after the repair of the previous one; returns their names."""
    names = cluster.list_fragment_depots(path)
    for name in names:
        cluster.kill_by_name(name)
        erase_data_directory(cluster, name)
        check_precondition(wait_until(lambda: name not in cluster.list_fragment_depots(path), 40),
                           f"the fragment on {name} is not rebuilt within 40 s")
    check_precondition(find_read_error(path, CONTENT) is None, "the file is unreadable")
    wait_until(lambda: get_status(cluster)["backup"]["state"] == "outdated", 5)
    return names


def find_error_after_restore(cluster, path, lost_names):
    """Returns None if the restore refuses the backup as outdated, or if `path` is readable."""
    backup_state = get_status(cluster)["backup"]["state"]
    destroy_metadata(cluster)
    result = cluster.run_exnode("cluster", "restore", cluster.directory, check=False)
    if result.returncode != 0:
        check_precondition("outdated" in result.stderr, f"stderr={result.stderr!r}")
        return None
    for role in "meta", "depot", "mount":
        for name in set(list_names(cluster, role)) - set(lost_names):
            cluster.start_process(name)
    read_error = find_read_error(path, CONTENT)
    return read_error and f"{read_error=}, {backup_state=}, stderr={result.stderr!r}"


@pytest.mark.parametrize("is_accepted", [pytest.param(False, id="rolled_back"),
                                         pytest.param(True, id="control_accepted")])
def test_disk_losses_during_rollback_outdate_backup(cluster, is_accepted):
    """NB1."""
    path = create_file(cluster)
    destroy_metadata(cluster)
    restore_cluster(cluster)
    if is_accepted:
        accept_rollback(cluster)
    wait_for_restore_point(cluster)
    cluster.stop_processes(ARCHIVER)
    assert find_error_after_restore(cluster, path, lose_disks(cluster, path)) is None


@pytest.mark.parametrize("has_other_archive", [pytest.param(True, id="incomplete_second_archive"),
                                               pytest.param(False, id="control_one_archive")])
def test_disk_losses_after_failed_archiver_start_outdate_backup(cluster, has_other_archive):
    """NB3. The archiver starts once on a full, empty data_dir, as if its disk were not mounted."""
    path = create_file(cluster)
    cluster.stop_processes(ARCHIVER)
    if has_other_archive:
        data_directory = cluster.get_data_directory(ARCHIVER)
        run_command("mount", "-t", "tmpfs", "-o", "size=4k", "none", data_directory)
        capture_error((data_directory / "filler").write_bytes, bytes(4 * KIB))
        cluster.start_process(ARCHIVER, check=False)
        time.sleep(2)
        cluster.stop_processes(ARCHIVER)
        run_command("umount", data_directory)
    assert find_error_after_restore(cluster, path, lose_disks(cluster, path)) is None
