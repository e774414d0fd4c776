"""QM2: a limited user's `mv` waits under the kernel's rename lock of the whole mount."""

import os
import subprocess
import time

import pytest

from credentials import SMALL_CLUSTER
from support import (USER_ID, capture_error, create_directory, create_file, known_bug,
                     measure_seconds, start_workers, switch_user)

WORKER_COUNT, FILE_COUNT = 16, 12


@pytest.mark.scale
@known_bug("QM2", is_race=True)
@pytest.mark.parametrize("command", [pytest.param("rm", id="control"), "mv"])
def test_limited_user_delays_no_unrelated_rename(cluster, command):
    cluster.create(*SMALL_CLUSTER)
    cluster.directory.chmod(0o755)
    source, target = (create_directory(cluster.mounts[0] / name, USER_ID) for name in ("s", "t"))
    paths = [create_directory(cluster.mounts[0] / name) / "file" for name in ("first", "second")]
    paths[0].touch()
    for index in range(WORKER_COUNT * FILE_COUNT):
        create_file(source / str(index), b"", USER_ID)
    cluster.run_exnode("limit", "set", "--user", USER_ID, "--operations", 2)

    def run_commands(worker):
        switch_user(USER_ID)
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:  # Until the limit applies.
            os.statvfs(source)
            capture_error(os.stat, target / "absent")
        for index in range(worker, WORKER_COUNT * FILE_COUNT, WORKER_COUNT):
            subprocess.run([command, source / str(index), *[target] * (command == "mv")])

    start_workers(run_commands, WORKER_COUNT)
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        seconds = measure_seconds(os.rename, *paths)
        assert seconds < 4, f"root's rename between its own directories took {seconds:.1f} s"
        paths.reverse()
        time.sleep(0.2)
