"""The backup advances after one command that writes more than an RPC message can carry."""

import os

import pytest

from backups import ARCHIVER, get_status, list_names, wait_for_restore_point
from support import KIB, make_depot_option, run_workers, wait_until

WORKER_COUNT = 4
EXTENT_COUNT = 1_150_000


@pytest.mark.scale
@pytest.mark.hard_timeout(400)
@pytest.mark.parametrize("has_snapshot", [
    pytest.param(True, id="snapshot"),
    pytest.param(False, id="control_no_snapshot"),
])
def test_backup_advances_after_truncation_of_fragmented_file(cluster, has_snapshot):
    """Without migrators the bytes stay staged, which raises the record to 62 bytes an extent."""
    cluster.create("--no-throttle", "--depot-capacity=256MiB", make_depot_option(3, 9),
                   "--archiver", mount_count=WORKER_COUNT)
    cluster.run_exnode("policy", "set", ".", "capacity")
    cluster.stop_processes(*list_names(cluster, "migrator"))
    (cluster.mounts[0] / "file").touch()

    def write_extents(worker_index):
        count = EXTENT_COUNT // WORKER_COUNT
        descriptor = os.open(cluster.mounts[worker_index] / "file", os.O_WRONLY)
        for index in range(worker_index * count, (worker_index + 1) * count):
            os.pwrite(descriptor, b"x", index * 4 * KIB)
        os.close(descriptor)

    run_workers(write_extents, WORKER_COUNT)
    if has_snapshot:
        cluster.run_exnode("snapshot", "create", "daily")
    wait_for_restore_point(cluster)
    os.truncate(cluster.mounts[0] / "file", 0)
    cluster.stop_processes(ARCHIVER)
    cluster.start_process(ARCHIVER)
    wait_until(lambda: get_status(cluster)["backup"]["state"] != "current", 10)
    is_current = wait_until(lambda: get_status(cluster)["backup"]["state"] == "current", 10)
    assert is_current, (f"backup={get_status(cluster)['backup']}, "
                        f"log={cluster.read_logs(ARCHIVER).splitlines()[-1]!r}")
