"""NM9: mount.exnode keeps its caller's working directory, and confirms options that it ignores."""

import pytest

from mount.test_mount_helper import list_mount_options, prepare_helper_command
from support import create_directory, run_command


@pytest.mark.parametrize("directory_name", [pytest.param("mnt0", id="inside_live_mount"),
                                            pytest.param("logs", id="control")])
def test_snapshot_mount_does_not_keep_live_mount_busy(cluster, directory_name):
    command = prepare_helper_command(cluster, "rw")
    run_command(*command)
    cluster.run_exnode("snapshot", "create", "daily")
    run_command(*command[:3], create_directory(cluster.directory / "daily"), "-o", "snapshot=daily",
                cwd=cluster.directory / directory_name)
    result = run_command("umount", cluster.mounts[0], check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("first_option", [pytest.param("rw", id="writable"),
                                          pytest.param("ro", id="control")])
def test_successful_read_only_command_leaves_read_only_mount(cluster, first_option):
    command = prepare_helper_command(cluster, first_option)
    run_command(*command)
    exit_code = run_command(*command[:-1], "ro", check=False).returncode
    options = list_mount_options("self", cluster.mounts[0])[-1]
    assert exit_code != 0 or options.startswith("ro,"), f"{exit_code=}, {options=}"
