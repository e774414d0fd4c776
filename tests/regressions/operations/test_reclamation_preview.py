"""`meta resume-reclamation --dry-run` prints how many bytes the depots would delete."""

import re
import shutil

import pytest

from backups import (ARCHIVER, accept_rollback, create_released_cluster, destroy_metadata,
                     get_status, list_names, restore_cluster, run_released, save_files,
                     upgrade_processes, wait_for_restore_point)
from support import MIB, check_precondition, get_shard, make_depot_option, wait_until

OPTIONS = ("--no-throttle", "--depot-capacity=256MiB", make_depot_option(3))
RELEASED_VERSION = 3


def get_stored_bytes(cluster):
    return sum(depot["used_bytes"] for depot in get_status(cluster)["depots"])


def compare_preview_with_deletion(cluster, *options):
    """Returns the bytes that --dry-run prints, and those that depots delete afterwards."""
    check_precondition(wait_until(lambda: get_status(cluster).get("rolled_back_shards"), 30),
                       "status reports no rollback")
    output = cluster.run_exnode("meta", "resume-reclamation", "--dry-run", *options,
                                "--mount", cluster.mounts[0]).stdout
    printed_bytes = int(re.match(r"Depots hold (\d+) bytes", output)[1])
    stored_bytes = get_stored_bytes(cluster)
    accept_rollback(cluster, *options)
    check_precondition(wait_until(lambda: get_stored_bytes(cluster) < MIB, 40),
                       f"depots still store {get_stored_bytes(cluster)} bytes")
    return printed_bytes, stored_bytes - get_stored_bytes(cluster)


@pytest.mark.parametrize("shard_count", [
    pytest.param(3, id="shards_added_after_restore_point"),
    pytest.param(1, id="control_no_added_shard"),
])
def test_dry_run_counts_the_data_of_missing_shards(cluster, shard_count):
    cluster.create(*OPTIONS, "--archiver", "--meta-shards", 1)
    wait_for_restore_point(cluster)
    cluster.stop_processes(ARCHIVER)
    cluster.run_exnode("meta", "shards", shard_count, "--mount", cluster.mounts[0])
    check_precondition(wait_until(lambda: get_status(cluster)["shards"] == shard_count, 30),
                       f"the cluster has fewer than {shard_count} shards")
    paths = save_files(cluster.mounts[0], file_count=24, size=MIB)
    check_precondition(len(set(map(get_shard, paths))) == shard_count, "a shard has no file")
    destroy_metadata(cluster)
    restore_cluster(cluster)
    printed_bytes, deleted_bytes = compare_preview_with_deletion(cluster,
                                                                 "--abandon-missing-shards")
    assert printed_bytes >= 0.95 * deleted_bytes, f"{printed_bytes=}, {deleted_bytes=}"


@pytest.mark.upgrade
@pytest.mark.parametrize("is_mount_upgraded", [
    pytest.param(False, id="old_mount"),
    pytest.param(True, id="control_new_mount"),
])
def test_dry_run_through_mount_of_previous_release(cluster, is_mount_upgraded):
    """The command may refuse an old mount, but must not say that nothing would be deleted."""
    create_released_cluster(cluster, RELEASED_VERSION, *OPTIONS)
    nodes = list_names(cluster, "meta")
    cluster.stop()
    for name in nodes:
        shutil.copytree(cluster.get_data_directory(name), cluster.directory / f"{name}.copy")
    run_released(RELEASED_VERSION, "cluster", "up", cluster.directory)
    save_files(cluster.mounts[0], file_count=24, size=MIB)
    cluster.stop()
    for name in nodes:
        shutil.rmtree(cluster.get_data_directory(name))
        (cluster.directory / f"{name}.copy").rename(cluster.get_data_directory(name))
    run_released(RELEASED_VERSION, "cluster", "up", cluster.directory)
    if is_mount_upgraded:
        upgrade_processes(cluster, "mount0")
    if cluster.run_exnode("meta", "resume-reclamation", "--dry-run", "--mount", cluster.mounts[0],
                          check=False).returncode != 0:
        return
    printed_bytes, deleted_bytes = compare_preview_with_deletion(cluster)
    assert printed_bytes >= 0.95 * deleted_bytes, f"{printed_bytes=}, {deleted_bytes=}"
