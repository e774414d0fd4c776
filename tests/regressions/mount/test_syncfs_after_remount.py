"""NL1: a remount, whose result the kernel discards, must leave a lost write for syncfs."""

import os
import time

import pytest

from support import USER_ID, check_precondition, create_file, libc, make_depot_option, run_command


@pytest.mark.parametrize("has_remount", [pytest.param(True, id="remount"),
                                         pytest.param(False, id="control")])
def test_first_syncfs_after_lost_write_fails(cluster, has_remount):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(ssd=3))
    path = create_file(cluster.mounts[0] / "file", b"old\n", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", 4)
    time.sleep(2)
    run_command("bash", "-c", 'echo new >> "$0"', path)
    check_precondition(path.read_bytes() == b"old\n", "the append was saved despite the quota")
    if has_remount:
        run_command("mount", "--internal-only", "-o", "remount,nosuid", cluster.mounts[0])
    assert libc.syncfs(os.open(cluster.mounts[0], os.O_RDONLY)) != 0, "syncfs returned 0"
