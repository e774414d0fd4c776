"""A limited user opens a file that another mount replaces by `rename`."""

import collections
import os
import time

import pytest

from credentials import SMALL_CLUSTER
from support import USER_ID, capture_error, run_workers, switch_user

DURATION_SECONDS = 40


@pytest.mark.parametrize("operation_limit", [10, pytest.param(0, id="control")])
def test_limit_fails_no_open(cluster, operation_limit):
    """A limit "delays calls instead of failing them", and a replaced name can always be opened."""
    cluster.create(*SMALL_CLUSTER, mount_count=2)
    (cluster.mounts[0] / "current").write_bytes(b"version")
    cluster.run_exnode("limit", "set", "--user", USER_ID, "--operations", operation_limit)
    deadline = time.monotonic() + DURATION_SECONDS

    def replace_file():
        while time.monotonic() < deadline:
            (cluster.mounts[1] / "temporary").write_bytes(b"version")
            os.rename(cluster.mounts[1] / "temporary", cluster.mounts[1] / "current")
            time.sleep(0.2)
        return []

    def read_file():
        switch_user(USER_ID)
        errors = []
        while time.monotonic() < deadline:
            errors.append(capture_error((cluster.mounts[0] / "current").read_bytes))
            time.sleep(0.01)
        return errors

    results = run_workers(lambda index: read_file() if index else replace_file(), 5)
    error_counts = collections.Counter(error for errors in results for error in errors)
    assert set(error_counts) == {None}, f"results of open and read: {dict(error_counts)}"
