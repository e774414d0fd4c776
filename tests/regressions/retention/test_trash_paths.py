"""RT17 and RT18: paths that the trash commands resolve wrongly, or reveal."""

import os

import pytest

from support import (USER_ID, create_directory, create_file, known_bug, make_depot_option,
                     run_command)

OTHER_USER_ID = 1002


def create_home(cluster):
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3))
    home = create_directory(cluster.mounts[0] / "home", USER_ID)
    home.chmod(0o700)
    cluster.run_exnode("trash", "enable", ".")
    return home


@known_bug("RT17")
@pytest.mark.parametrize("has_submount", [pytest.param(True, id="tmpfs"),
                                          pytest.param(False, id="control")])
def test_restore_stays_below_its_path(cluster, has_submount):
    """RT17: a mount on a directory of the tree does not redirect the files into another one."""
    home = create_home(cluster)
    create_file(create_directory(home / "scratch", USER_ID) / "file", b"private", USER_ID).unlink()
    if has_submount:
        run_command("mount", "-t", "tmpfs", "-o", "size=1m", "none", home / "scratch")
    cluster.run_exnode("trash", "restore", home, check=False)
    names = sorted(os.listdir(cluster.mounts[0]))
    result = run_command("cat", cluster.mounts[0] / "file", user=OTHER_USER_ID, check=False)
    assert names == ["home"], f"root_names={names}; user {OTHER_USER_ID} read {result.stdout!r}"


@known_bug("RT18")
@pytest.mark.parametrize("has_entry", [pytest.param(True, id="earlier_removal"),
                                       pytest.param(False, id="control")])
def test_list_hides_names_in_private_directory(cluster, has_entry):
    """RT18: `trash list` reveals no name from a directory that the caller could never search."""
    home = create_home(cluster)
    shared_directory = create_directory(cluster.mounts[0] / "shared", USER_ID)
    shared_directory.chmod(0o777)
    if has_entry:
        run_command("sh", "-ec", "touch file; rm file", user=OTHER_USER_ID, cwd=shared_directory)
    shared_directory.rename(create_directory(home / "secret-plan", USER_ID) / "shared")
    listing = cluster.run_exnode("trash", "list", user=OTHER_USER_ID).stdout
    assert "secret-plan" not in listing, listing.splitlines()[-1]
