"""NW1: a limited user's removed file keeps its quota, so the next write is lost with EDQUOT."""

import time

import pytest

from small_cluster import create_small_cluster
from support import MIB, USER_ID, capture_error, create_directory, run_workers, switch_user


@pytest.mark.parametrize("operation_limit", [20, pytest.param(0, id="control")])
def test_write_after_removal_fits_quota(cluster, operation_limit):
    mount, = create_small_cluster(cluster, mount_count=1)
    path = create_directory(mount / "home", USER_ID) / "file"
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", "1MiB")
    cluster.run_exnode("limit", "set", "--user", USER_ID, "--operations", operation_limit)
    time.sleep(3)

    def replace_file(_):
        switch_user(USER_ID)
        errors = []
        for _ in range(30):
            errors.append(capture_error(path.write_bytes, bytes(3 * MIB // 4)))
            path.unlink()
        return errors

    [errors] = run_workers(replace_file, 1)
    assert not any(errors), f"{errors=}"
