"""NT11: the upgraded command on a mount that still runs the release of format version 4."""

import stat

import pytest

from backups import create_released_cluster, upgrade_processes, wait_for_format_version
from support import USER_ID, create_directory, format_result, make_depot_option, run_command

MOUNT_CASES = [pytest.param((), id="earlier_mount"), pytest.param(("mount0",), id="control")]


def create_home(cluster, upgraded_mounts):
    create_released_cluster(cluster, 4, "--no-throttle", "--depot-capacity=128MiB",
                            make_depot_option(3))
    upgrade_processes(cluster, "meta0", "meta1", "meta2", *upgraded_mounts)
    wait_for_format_version(cluster)
    cluster.run_exnode("trash", "enable", ".")
    return create_directory(cluster.mounts[0] / "home", USER_ID)


@pytest.mark.upgrade
@pytest.mark.parametrize("upgraded_mounts", MOUNT_CASES)
def test_created_directory_has_attributes_of_its_source(cluster, upgraded_mounts):
    home = create_home(cluster, upgraded_mounts)
    run_command("sh", "-ec", "mkdir work; touch work/file; rm work/file", user=USER_ID, cwd=home)
    result = cluster.run_exnode("trash", "restore", home / "work", "--to", home / "copy",
                                "--removal", "all", check=False)
    attributes = [(path.stat().st_uid, stat.S_IMODE(path.stat().st_mode))
                  for path in home.glob("copy")]
    assert attributes in ([], [(USER_ID, 0o755)]), f"{attributes=}, {format_result(result)}"


@pytest.mark.upgrade
@pytest.mark.parametrize("upgraded_mounts", MOUNT_CASES)
def test_private_file_enters_no_open_directory(cluster, upgraded_mounts):
    home = create_home(cluster, upgraded_mounts)
    run_command("sh", "-ec", "mkdir -m 700 work; touch work/file; rm -r work; mkdir -m 755 work",
                user=USER_ID, cwd=home)
    result = cluster.run_exnode("trash", "restore", home / "work", "--removal", "all",
                                user=USER_ID, check=False)
    assert not (home / "work/file").exists(), format_result(result)
