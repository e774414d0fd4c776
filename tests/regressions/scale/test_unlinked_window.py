"""CN8: the deletion of a new file while a mount is silent and many older files are removed."""

import os
import signal
import time

import pytest

from membership import SMALL_CLUSTER_OPTIONS
from support import (MIB, USER_ID, capture_error, check_precondition, run_workers,
                     wait_until, write_synced_file)

WORKER_COUNT = 12


@pytest.mark.scale
@pytest.mark.parametrize("old_file_count", [
    pytest.param(66_000, id="full_window"),
    pytest.param(1_200, id="control"),
])
def test_silent_mount_delays_no_newer_file(cluster, old_file_count):
    """A file that is created and removed after a mount has fallen silent frees its quota."""
    cluster.create(*SMALL_CLUSTER_OPTIONS, "--meta-shards=1", mount_count=2, lease_seconds=120)
    mount = cluster.mounts[0]

    def visit_old_files(function):
        def visit_directory(worker):
            for index in range(old_file_count // WORKER_COUNT):
                function(f"{mount}/{worker}/{index}")

        run_workers(visit_directory, WORKER_COUNT)

    def write_user_file(name):
        (path := mount / name).touch()
        os.chown(path, USER_ID, USER_ID)
        write_synced_file(path, bytes(3 * MIB))

    for worker in range(WORKER_COUNT):
        (mount / str(worker)).mkdir()
    visit_old_files(os.mknod)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", "4MiB")
    os.listdir(cluster.mounts[1])
    silent_pid = cluster.get_processes()["mount1"]["pid"]
    os.kill(silent_pid, signal.SIGSTOP)
    try:
        time.sleep(3)
        visit_old_files(os.unlink)
        check_precondition(capture_error(write_user_file, "first") is None, "cannot write `first`")
        os.unlink(mount / "first")
        is_freed = wait_until(lambda: capture_error(write_user_file, "second") is None, 15)
    finally:
        os.kill(silent_pid, signal.SIGCONT)
    assert is_freed, "15 s after its removal, the new file still counts toward the quota"
