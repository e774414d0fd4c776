"""NB11: allocations that were freed before a restore point do not count as its lost fragments."""

import time

import pytest

from backups import (ARCHIVER, accept_rollback, destroy_metadata, get_status, list_names,
                     wait_for_restore_point)
from support import (MIB, check_precondition, find_read_error, make_content, make_depot_option,
                     wait_until)


@pytest.mark.parametrize("has_deletions", [pytest.param(True, id="deletions"),
                                           pytest.param(False, id="control_idle")])
def test_backup_of_busy_cluster_stays_valid_after_its_own_restore(cluster, has_deletions):
    cluster.create("--no-throttle", "--depot-capacity=512MiB", "--archiver", "--migrators=1",
                   "--meta-nodes=1", "--meta-shards=1", make_depot_option(3))
    path = cluster.mounts[0] / "file"
    path.write_bytes(content := make_content("file", MIB))
    wait_for_restore_point(cluster)
    deadline = time.monotonic() + 8 * has_deletions
    while time.monotonic() < deadline:
        (cluster.mounts[0] / "temporary").write_bytes(bytes(MIB))
        (cluster.mounts[0] / "temporary").unlink()
        time.sleep(0.1)
    cluster.kill_by_name(ARCHIVER)
    time.sleep(6)  # The depots delete what the last acknowledgment has released.
    destroy_metadata(cluster)
    cluster.run_exnode("cluster", "restore", cluster.directory)
    for role in "meta", "depot", "migrator", "mount":
        for name in list_names(cluster, role):
            cluster.start_process(name)
    accept_rollback(cluster)
    wait_until(lambda: "damaged disks" in str(get_status(cluster)["problems"]), 8)

    destroy_metadata(cluster)
    result = cluster.run_exnode("cluster", "restore", cluster.directory, check=False)
    if result.returncode != 0:
        cluster.run_exnode("cluster", "restore", cluster.directory, "--use-outdated")
    cluster.start_all()
    check_precondition(find_read_error(path, content) is None, "the backup is not intact")
    assert result.returncode == 0, result.stderr
