"""A restore refuses a backup if and only if bytes that it names were freed or lost (P6)."""

import shutil

import pytest

from harness.backup import destroy_metadata, get_backup, wait_for_restore_point
from harness.cluster import wait_until
from harness.faults import erase_disk
from support import MIB, make_content, make_depot_option

ARCHIVER = "archiver0"
CONTENT = make_content("file", MIB)


def create_cluster(cluster, ssd_count=3):
    """Returns the path of a file that the backup contains."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--archiver", "--meta-nodes=1",
                   "--meta-shards=1", "--migrators=1", make_depot_option(ssd_count))
    path = cluster.mounts[0] / "file"
    path.write_bytes(CONTENT)
    wait_for_restore_point(cluster)
    return path


def wait_for_state(cluster, state):
    wait_until(lambda: get_backup(cluster)["state"] == state, 60, f"the backup is {state}")


def expect_refusal(cluster, cause):
    destroy_metadata(cluster)
    result = cluster.run_exnode("cluster", "restore", cluster.directory, check=False)
    assert result.returncode == 1 and "outdated" in result.stderr and cause in result.stderr


def expect_restore(cluster, path):
    destroy_metadata(cluster)
    cluster.run_exnode("cluster", "restore", cluster.directory)
    cluster.start_all()
    assert path.read_bytes() == CONTENT


def remove_file(cluster, path):
    """Leaves the file's three copies to the hold for a stopped archiver."""
    cluster.stop_processes(ARCHIVER)
    path.unlink()
    wait_until(lambda: get_backup(cluster)["held_bytes"] >= 3 * MIB, 60, "the copies are held")


@pytest.mark.parametrize("replaced_count", [2, 3])
def test_backup_is_outdated_once_a_deleted_file_has_no_copy(cluster, replaced_count):
    path = create_cluster(cluster)
    remove_file(cluster, path)
    for depot in cluster.list_processes(role="depot")[:replaced_count]:
        cluster.kill_processes([depot])
        erase_disk(depot)
        cluster.start_processes([depot])
    if replaced_count == 3:
        wait_for_state(cluster, "outdated")
        expect_refusal(cluster, "lost or damaged disks")
    else:
        wait_until(lambda: get_backup(cluster)["age_seconds"] > 8, 60, "the shard has checked")
        assert get_backup(cluster)["state"] == "lagging"
        expect_restore(cluster, path)


def test_lost_depots_that_return_make_the_backup_valid_again(cluster):
    path = create_cluster(cluster, ssd_count=9)
    depot_names = cluster.list_fragment_depots(path)
    remove_file(cluster, path)
    cluster.kill_by_name(*depot_names)
    wait_for_state(cluster, "outdated")
    for name in depot_names:
        cluster.start_process(name)
    wait_for_state(cluster, "lagging")
    expect_restore(cluster, path)


def test_restore_refuses_a_copy_that_the_archiver_has_started_on(cluster, tmp_path):
    path = create_cluster(cluster)
    archive = cluster.get_data_directory(ARCHIVER)

    def return_to_copy():
        cluster.stop_processes(ARCHIVER)
        shutil.rmtree(archive)
        shutil.copytree(tmp_path / "copy", archive)

    cluster.stop_processes(ARCHIVER)
    shutil.copytree(archive, tmp_path / "copy")
    cluster.start_process(ARCHIVER)
    path.unlink()
    wait_until(lambda: cluster.get_used_mib("ssd") == 0, 60, "the file's copies are deleted")
    return_to_copy()
    cluster.start_process(ARCHIVER)
    wait_for_restore_point(cluster)
    return_to_copy()
    expect_refusal(cluster, "older copy")


@pytest.mark.parametrize("has_archiver_run", [False, True])
def test_backup_stays_restorable_after_its_own_restore_is_accepted(cluster, has_archiver_run):
    path = create_cluster(cluster)
    destroy_metadata(cluster)
    cluster.run_exnode("cluster", "restore", cluster.directory)
    for role in "meta", "depot", "migrator", "mount", *["archiver"] * has_archiver_run:
        cluster.start_processes(cluster.list_processes(role=role))
    if has_archiver_run:
        wait_for_restore_point(cluster)
        cluster.stop_processes(ARCHIVER)
    cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss",
                       "--mount", cluster.mounts[0])
    path.unlink()
    wait_until(lambda: get_backup(cluster)["held_bytes"] >= 3 * MIB, 60, "the copies are held")
    expect_restore(cluster, path)


def test_emptied_node_refuses_a_detached_backup(cluster):
    """The node has lost its data_dir and its marker, and catches up from its peers."""
    cluster.create("--no-throttle", "--archiver", "--meta-shards=1", make_depot_option(3))
    wait_for_restore_point(cluster)
    cluster.stop_processes(ARCHIVER)
    cluster.run_exnode("archiver", "detach")
    [node] = cluster.list_processes(name="meta2")
    config_path = cluster.get_config_path("meta2")
    cluster.stop_processes("meta2")
    for marker_path in config_path.parent.glob("outdated_backup.*"):
        marker_path.unlink()
    erase_disk(node)
    cluster.start_process("meta2")
    wait_until(lambda: cluster.get_processes()["meta2"]["voter_of"], 60, "meta2 votes")
    destroy_metadata(cluster)
    result = cluster.run_exnode("meta", "restore", config_path, "--from",
                                cluster.get_data_directory(ARCHIVER), check=False)
    assert result.returncode == 1 and "was detached" in result.stderr, result.stderr
