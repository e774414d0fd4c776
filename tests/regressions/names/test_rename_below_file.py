"""CN5: the errno of a rename to a path below a regular file."""

import os

import pytest

from membership import SMALL_CLUSTER_OPTIONS
from support import capture_error


@pytest.mark.parametrize("target", [
    pytest.param("name/name", id="repeated_component"),
    pytest.param("name/other", id="control"),
])
def test_rename_below_file_gives_enotdir(cluster, target):
    """The source exists and `name` is a regular file, so the only valid error is ENOTDIR."""
    cluster.create(*SMALL_CLUSTER_OPTIONS, mount_count=2)
    first, second = cluster.mounts
    (first / "source").touch()
    os.stat(second / "source")
    os.rename(first / "source", first / "name")
    (first / "source").touch()
    assert capture_error(os.rename, second / "source", second / target) == "ENOTDIR"
