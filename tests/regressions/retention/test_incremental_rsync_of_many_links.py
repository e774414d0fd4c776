"""`packaging/incremental-rsync` keeps hard links whose names the feed does not all list."""

import os

import pytest

from support import SOURCE_DIRECTORY, create_directory, make_depot_option, run_command


@pytest.mark.parametrize("change", ["link", "unlink", "rename"])
def test_copy_keeps_hard_links(cluster, change):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    mount, target = cluster.mounts[0], cluster.directory / "target"
    command = ("env", f"PATH={cluster.binary.parent}:{os.environ['PATH']}",
               SOURCE_DIRECTORY / "packaging/incremental-rsync",
               mount, target, cluster.directory / "cursor")
    directory = create_directory(mount / "links")
    (directory / "0").write_bytes(b"content")
    for index in range(1, 20):
        os.link(directory / "0", directory / str(index))
    run_command(*command)
    if change == "link":
        os.link(directory / "0", directory / "new")
    elif change == "unlink":
        (directory / "1").unlink()
    else:
        (directory / "1").rename(directory / "new")
    run_command(*command)
    assert len({path.stat().st_ino for path in (target / "links").iterdir()}) == 1
