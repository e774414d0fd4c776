"""QR3: an archiver whose data_dir disappears during a merge waits for it, as it does at rest."""

import multiprocessing
import os
import time

import pytest

from backups import ARCHIVER, wait_for_restore_point
from small_cluster import get_pids
from support import known_bug, make_depot_option, run_command, start_workers


@pytest.mark.scale
@known_bug("QR3", is_race=True)
def test_archiver_waits_for_its_directory(cluster):
    """After an exit, systemd would start a new archive on the empty mount point. This is a race."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--archiver", "--migrators=0",
                   "--meta-nodes=1", "--meta-shards=1", make_depot_option(3))
    wait_for_restore_point(cluster)
    directory = cluster.get_data_directory(ARCHIVER)
    is_finished = multiprocessing.Event()

    def change_metadata(_):
        while not is_finished.is_set():
            os.setxattr(cluster.mounts[0], "user.value", os.urandom(3000))

    collect_results = start_workers(change_metadata, 2)
    for _ in range(8):
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline and not list(directory.glob("*/0/*.merging/*/CURRENT")):
            time.sleep(0.001)
        time.sleep(0.01)
        moved_directory = directory.rename(directory.with_name("moved"))
        time.sleep(0.6)
        assert ARCHIVER in get_pids(cluster), cluster.read_logs(ARCHIVER)[-500:]
        run_command("rm", "-rf", directory)
        moved_directory.rename(directory)
        cluster.stop_processes(ARCHIVER)  # After a failed merge, the next one waits for 30 s.
        cluster.start_process(ARCHIVER)
    is_finished.set()
    collect_results()
