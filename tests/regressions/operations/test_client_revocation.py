"""`exnode client revoke` for clients that have no session."""

import time

import pytest

from credentials import SMALL_CLUSTER, mount_snapshot
from support import capture_error, check_precondition, format_result, wait_until


@pytest.mark.parametrize("name", ["archiver0", "snapshot-host",
                                  pytest.param("migrator0", id="control")])
def test_connected_client_can_be_revoked(cluster, name):
    """Only a name that is not connected is refused as a likely typo."""
    cluster.create(*SMALL_CLUSTER, "--archiver")
    (cluster.mounts[0] / "file").write_bytes(b"content")
    cluster.run_exnode("snapshot", "create", "first")
    with mount_snapshot(cluster, "first", "snapshot-host") as mount_point:
        check_precondition((mount_point / "file").read_bytes() == b"content", "wrong content")
        check_precondition(
            wait_until(lambda: cluster.query_json("status")["backup"]["state"] == "current", 20),
            "the backup did not become current within 20 s")
        result = cluster.run_exnode("client", "revoke", name, check=False)
    assert result.returncode == 0, format_result(result)


@pytest.mark.parametrize("name", ["snapshot-host", pytest.param("mount1", id="control")])
def test_revoked_mount_gives_eio(cluster, name):
    """10 s after `client revoke`, a program on that mount can no longer open and read a file."""
    cluster.create(*SMALL_CLUSTER, mount_count=2)
    (cluster.mounts[0] / "file").write_bytes(b"content")
    cluster.run_exnode("snapshot", "create", "first")
    with mount_snapshot(cluster, "first", "snapshot-host") as mount_point:
        path = (cluster.mounts[1] if name == "mount1" else mount_point) / "file"
        check_precondition(path.read_bytes() == b"content", "wrong content")
        cluster.run_exnode("client", "revoke", name, "--offline")
        time.sleep(10)
        error = capture_error(path.read_bytes)
    assert error == "EIO", f"read on revoked mount {name}: error={error}"
