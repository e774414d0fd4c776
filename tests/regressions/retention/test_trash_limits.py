"""DR9: trash entries that no quota counts."""

import os

import pytest

from support import (USER_ID, capture_error, create_directory, create_file, make_depot_option,
                     run_workers, switch_user)

INODE_QUOTA, REMOVAL_COUNT = 20, 1000


def create_home(cluster):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--migrators=0", "--meta-nodes=1",
                   make_depot_option(3))
    home = create_directory(cluster.mounts[0] / "home", USER_ID)
    cluster.run_exnode("trash", "enable", home, "--keep=3650d", user=USER_ID)
    return home


@pytest.mark.parametrize("uses_links", [pytest.param(True, id="hard_links"),
                                        pytest.param(False, id="control_new_files")])
def test_quota_bounds_trash_entries(cluster, uses_links):
    """A user with an inode quota cannot store an unbounded number of trash entries."""
    home = create_home(cluster)
    source = create_file(home / "source", b"", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--inodes", INODE_QUOTA)

    def add_and_remove_name():
        os.link(source, home / "lock") if uses_links else (home / "lock").touch()
        os.unlink(home / "lock")

    def repeat_as_user(_):
        switch_user(USER_ID)
        return any(capture_error(add_and_remove_name) for _ in range(REMOVAL_COUNT))

    run_workers(repeat_as_user, 1)
    entry_count = len(cluster.query_json("trash", "list")["entries"])
    assert entry_count < REMOVAL_COUNT, f"entry_count={entry_count}, inode_quota={INODE_QUOTA}"
