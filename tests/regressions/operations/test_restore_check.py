"""NB4, NB10, NB11: `meta restore` asks the depots whether they have the backup's fragments."""

import pytest

from backups import (ARCHIVER, accept_rollback, destroy_metadata, erase_data_directory, get_status,
                     list_names, wait_for_restore_point)
from support import (KIB, check_precondition, find_read_error, known_bug, make_content,
                     make_depot_option, wait_until, write_synced_file)

CONTENT = make_content("file", 100 * KIB)


def archive_file(cluster, depot_count):
    """Returns the path of a file in the backup, and leaves the archiver stopped."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--archiver", "--migrators=0",
                   "--meta-nodes=1", "--meta-shards=1", make_depot_option(depot_count))
    path = cluster.mounts[0] / "file"
    path.write_bytes(CONTENT)
    wait_for_restore_point(cluster)
    cluster.stop_processes(ARCHIVER)
    return path


def restore_node(cluster, *options):
    return cluster.run_exnode("meta", "restore", cluster.get_config_path("meta0"), "--from",
                              cluster.get_data_directory(ARCHIVER), *options, check=False)


def list_markers(cluster, name):
    return list(cluster.get_config_path("meta0").parent.glob(f"{name}.*"))


def start_depots(cluster, *names):
    for name in names or list_names(cluster, "depot"):
        cluster.start_process(name)


@pytest.mark.parametrize("has_depots", [
    pytest.param(True, id="running_depots"),
    pytest.param(False, id="stopped_depots", marks=known_bug("NB11"))])
def test_node_without_marker_refuses_a_backup_whose_bytes_were_freed(cluster, has_depots):
    """NB11. The node lacks the marker, as if it had been down or had lost its credentials_dir."""
    path = archive_file(cluster, depot_count=3)
    cluster.run_exnode("archiver", "detach")
    path.unlink()
    check_precondition(wait_until(lambda: not list(
        cluster.directory.glob("data/ssd-*/allocations/*")), 60), "the depots keep the file")
    destroy_metadata(cluster)
    for marker_path in list_markers(cluster, "outdated_backup"):
        marker_path.unlink()
    if has_depots:
        start_depots(cluster)
    result = restore_node(cluster)
    assert result.returncode == 1 and "1 of its segments" in result.stderr, result.stderr
    assert not list(cluster.get_data_directory("meta0").iterdir())
    assert restore_node(cluster, "--use-outdated").returncode == 0


@pytest.mark.parametrize("lost_count", [1, 3])
def test_depots_that_return_disprove_the_mark(cluster, lost_count):
    """NB4, NB10. After any loss, a restore needs the word of a depot that has the file."""
    path = archive_file(cluster, depot_count=7)
    names = cluster.list_fragment_depots(path)
    path.unlink()
    check_precondition(wait_until(lambda: get_status(cluster)["backup"]["held_bytes"], 60),
                       "no byte is held")
    cluster.stop_processes(*names[:lost_count])
    assert wait_until(lambda: list_markers(cluster, "unreadable_backup"), 60)
    if lost_count == 1:
        assert get_status(cluster)["backup"]["state"] in ("current", "lagging")
    destroy_metadata(cluster)
    result = restore_node(cluster)
    assert result.returncode == 1 and "Start the depots" in result.stderr, result.stderr

    start_depots(cluster, min(set(list_names(cluster, "depot")) - set(names)))
    result = restore_node(cluster)
    assert result.returncode == 1 and ", ".join(sorted(names)) in result.stderr, result.stderr

    start_depots(cluster, names[0])
    result = restore_node(cluster)
    assert result.returncode == 0, result.stderr
    cluster.start_all()
    assert find_read_error(path, CONTENT) is None


def test_depots_keep_running_through_a_restore(cluster):
    """The depots have seen a later cluster map and later commits than the backup has."""
    path = archive_file(cluster, depot_count=3)
    cluster.run_exnode("policy", "create", "later", "--copies", 2, "--tier", "ssd")
    path.write_bytes(b"later")
    cluster.kill_by_name("meta0", "mount0")
    erase_data_directory(cluster, "meta0")
    result = restore_node(cluster)
    assert (result.returncode, result.stderr) == (0, "")
    cluster.start_all()
    assert find_read_error(path, CONTENT) is None
    accept_rollback(cluster)
    write_synced_file(path.with_name("new"), CONTENT)
    assert find_read_error(path, CONTENT) is None


@pytest.mark.parametrize("erased_count", [2, 3])
def test_restore_counts_the_disks_that_fail_with_the_metadata(cluster, erased_count):
    path = archive_file(cluster, depot_count=4)
    names = cluster.list_fragment_depots(path)
    destroy_metadata(cluster)
    for name in names[:erased_count]:
        erase_data_directory(cluster, name)
    result = cluster.run_exnode("cluster", "restore", cluster.directory, check=False)
    if erased_count == 3:
        assert result.returncode == 1 and "1 of its segments" in result.stderr, result.stderr
    else:
        assert result.returncode == 0, result.stderr
