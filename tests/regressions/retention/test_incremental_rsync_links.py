"""`packaging/incremental-rsync` gives each name the attributes of its own file."""

import os

import pytest

from support import SOURCE_DIRECTORY, USER_ID, make_depot_option, run_command


@pytest.mark.parametrize("change", ["new_file", "other_link", "new_directory", "no_cursor"])
def test_copy_of_private_file_stays_private(cluster, change):
    """One of two hard links is replaced by another file with the same bytes."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    mount, target = cluster.mounts[0], cluster.directory / "target"
    command = ("env", f"PATH={cluster.binary.parent}:{os.environ['PATH']}",
               SOURCE_DIRECTORY / "packaging/incremental-rsync", mount, target,
               cluster.directory / "cursor")
    for name in "directory", "staging":
        (mount / name).mkdir()
    (mount / "private").write_bytes(b"content")
    (mount / "private").chmod(0o600)
    os.link(mount / "private", mount / "private_link")
    os.link(mount / "private", mount / "directory/shared")
    run_command("install", "-m", "666", "-o", USER_ID, "private", "staging/shared", cwd=mount)
    if change == "other_link":
        os.link(mount / "staging/shared", mount / "shared_link")
    run_command(*command)
    if change == "new_directory":
        (mount / "directory").rename(mount / "old_directory")
        (mount / "staging").rename(mount / "directory")
    else:
        (mount / "staging/shared").rename(mount / "directory/shared")
    if change == "no_cursor":
        (cluster.directory / "cursor").unlink()
    run_command(*command)
    statuses = [(target / name).stat() for name in ("private", "directory/shared")]
    assert [(status.st_mode, status.st_uid) for status in statuses] == [
        (0o100600, 0), (0o100666, USER_ID)]
    assert (target / "private").samefile(target / "private_link")
