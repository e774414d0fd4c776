"""A trash restore request on a cluster whose metadata is below format version 4."""

import pytest

from control_requests import TRASH_FIELD, encode_field, send_control_request
from harness.cluster import get_released_program
from support import (USER_ID, check_precondition, create_directory, make_depot_option, run_command,
                     run_workers, switch_user, wait_until)


def encode_restore_request(inode, directory_inode, name):
    """Returns a ControlRequest with one TrashControl.Restore entry, whose key is empty."""
    entry = encode_field(2, inode) + encode_field(3, directory_inode) + encode_field(4, name)
    return encode_field(TRASH_FIELD, encode_field(3, encode_field(1, entry)))


def supports_snapshots(cluster):
    return cluster.run_exnode("snapshot", "create", "probe", check=False).returncode == 0


@pytest.mark.upgrade
@pytest.mark.parametrize("upgraded_node_count", [pytest.param(2, id="format_version_3"),
                                                 pytest.param(3, id="control_format_version_4")])
def test_restore_request_links_no_live_file(cluster, upgraded_node_count):
    """A restore links only an inode that has a trash entry, at every format version."""
    current_binary = cluster.binary
    cluster.binary = get_released_program(3)
    cluster.create("--no-throttle", "--depot-capacity=256MiB", "--migrators=0",
                   make_depot_option(3))
    private_file = create_directory(cluster.mounts[0] / "private") / "results"
    private_file.write_bytes(b"private content")
    private_file.parent.chmod(0o700)
    home = create_directory(cluster.mounts[0] / "home", USER_ID)
    request = encode_restore_request(private_file.stat().st_ino, home.stat().st_ino, b"link")

    cluster.binary = current_binary
    for name in [f"meta{index}" for index in range(upgraded_node_count)] + ["mount0"]:
        cluster.stop_processes(name)
        cluster.start_process(name)
    if upgraded_node_count == 3:
        check_precondition(wait_until(lambda: supports_snapshots(cluster), 30),
                           "the format version has not reached 4 within 30 s")

    def send_as_user(_):
        switch_user(USER_ID)
        return send_control_request(home, request)

    run_workers(send_as_user, 1)
    result = run_command("cat", home / "link", user=USER_ID, check=False)
    assert result.returncode != 0, (f"user {USER_ID} has read {result.stdout!r}; "
                                    f"link_count={private_file.stat().st_nlink}")
