"""NM5: O_NOATIME has no effect if fcntl sets it after the open."""

import fcntl
import os

import pytest

from support import create_directory, create_file, make_depot_option, wait_until


@pytest.mark.parametrize("open_flags", [pytest.param(0, id="fcntl"),
                                        pytest.param(os.O_NOATIME, id="control")])
def test_read_with_noatime_keeps_atime(cluster, open_flags):
    cluster.create("--no-throttle", "--migrators=1", make_depot_option(ssd=3))
    path = create_file(cluster.mounts[0] / "file", b"content", 0)
    os.utime(path, (1000, 2000))
    descriptor = os.open(path, os.O_RDONLY | open_flags)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_NOATIME)
    os.read(descriptor, 100)
    assert path.stat().st_atime == 1000


@pytest.mark.parametrize("flags", [os.O_NOATIME, 0])
def test_listing_uses_the_present_flag(cluster, flags):
    cluster.create("--no-throttle", "--migrators=1", make_depot_option(ssd=3))
    path = create_directory(cluster.mounts[0] / "directory")
    os.utime(path, (1000, 2000))
    descriptor = os.open(path, os.O_RDONLY | (flags ^ os.O_NOATIME))
    fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
    os.listdir(descriptor)
    assert wait_until(lambda: (path.stat().st_atime == 1000) == bool(flags), 30)
