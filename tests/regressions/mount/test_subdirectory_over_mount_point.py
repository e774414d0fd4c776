"""NM6: a mount cannot lower the kernel's size once a subdirectory covers its mount point."""

import os

import pytest

from support import capture_error, create_directory, make_depot_option, run_command


@pytest.mark.parametrize("target_name", [pytest.param("mnt0", id="mount_point"),
                                         pytest.param("volume", id="control")])
def test_sendfile_after_remote_truncation(cluster, target_name):
    """The bind mount shows this host only one directory of the file system."""
    cluster.create("--no-throttle", "--migrators=1", make_depot_option(ssd=3), mount_count=2)
    target = cluster.directory / target_name
    run_command("mount", "--bind", "--mkdir", create_directory(cluster.mounts[0] / "lab"), target)
    other_path = cluster.mounts[1] / "lab/file"
    other_path.write_bytes(b"o" * 20000)
    source, copy = os.open(target / "file", os.O_RDONLY), os.memfd_create("copy")
    other_path.write_bytes(b"new")
    error = capture_error(os.sendfile, copy, source, 0, 20000)
    assert (error, os.pread(copy, 20000, 0)) == (None, b"new")
