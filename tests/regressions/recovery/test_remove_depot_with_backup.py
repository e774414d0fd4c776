"""`depot remove` keeps the fragments that only the metadata backup references (P6)."""

import pytest

from harness.backup import destroy_metadata, get_backup, wait_for_restore_point
from support import (MIB, check_precondition, find_read_error, make_content, make_depot_option,
                     wait_until)

OLD_DEPOTS = ["ssd-0", "ssd-1", "ssd-2"]


@pytest.mark.parametrize("is_archiver_stopped", [False, True])
def test_removal_of_drained_depots_keeps_backup_restorable(cluster, is_archiver_stopped):
    def run_depot_command(command, name):
        return cluster.run_exnode("depot", command, name, "--mount", cluster.mounts[0], check=False)

    cluster.create("--no-throttle", "--archiver", "--meta-shards=1", make_depot_option(ssd=3))
    path = cluster.mounts[0] / "file"
    path.write_bytes(content := make_content("file", MIB))
    cluster.start_all(make_depot_option(ssd=6))
    wait_for_restore_point(cluster)
    if is_archiver_stopped:
        cluster.stop_processes("archiver0")
    for name in OLD_DEPOTS:
        run_depot_command("drain", name)
    check_precondition(
        wait_until(lambda: not set(cluster.list_fragment_depots(path)) & set(OLD_DEPOTS), 60),
        "the drain has not ended")
    if not is_archiver_stopped:
        wait_for_restore_point(cluster)
    cluster.stop_processes(*OLD_DEPOTS)
    removed_names = [name for name in OLD_DEPOTS
                     if wait_until(lambda: run_depot_command("remove", name).returncode == 0, 8)]
    for name in set(OLD_DEPOTS) - set(removed_names):
        cluster.start_process(name)
    assert wait_until(lambda: get_backup(cluster)["state"] != "outdated", 30), f"{removed_names=}"
    destroy_metadata(cluster)
    cluster.run_exnode("cluster", "restore", cluster.directory)
    for name in cluster.get_processes():
        if name not in removed_names:
            cluster.start_process(name)
    assert find_read_error(path, content) is None, f"{removed_names=}"
