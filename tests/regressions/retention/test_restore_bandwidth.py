"""DR8: a user's bandwidth limit in a restore from a snapshot."""

import os
import time

import pytest

from support import (MIB, USER_ID, create_directory, create_file, make_depot_option,
                     measure_seconds, run_command)


def create_cluster(cluster):
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3))
    return cluster.mounts[0]


@pytest.mark.parametrize("uses_snapshot", [pytest.param(True, id="snapshot_restore"),
                                           pytest.param(False, id="control")])
def test_bandwidth_limit_covers_restore(cluster, uses_snapshot):
    """A user with a limit of 2 MB/s needs over 5 s to read 20 MiB."""
    path = create_file(create_cluster(cluster) / "file", os.urandom(20 * MIB), USER_ID)
    cluster.run_exnode("snapshot", "create", "daily")
    cluster.run_exnode("limit", "set", "--user", USER_ID, "--bandwidth", "2MB/s")
    time.sleep(4)
    copy = create_directory(cluster.directory / "local", USER_ID) / "copy"
    command = ([cluster.binary, "snapshot", "restore", "daily", path, "--to", copy]
               if uses_snapshot else ["dd", f"if={path}", f"of={copy}", "bs=1M"])
    seconds = measure_seconds(lambda: run_command(*command, user=USER_ID))
    assert seconds > 5, f"seconds={seconds:.2f}"
