"""An unavailable shard must not hold back the access times of another shard's files."""

import os
import signal
import time

import pytest

from support import check_precondition, create_directory, make_depot_option, wait_until

SHARD_SHIFT = 48
OLD_TIME = 1000


@pytest.mark.parametrize("has_pending_update", [pytest.param(True, id="pending_update"),
                                                pytest.param(False, id="control")])
def test_access_time_is_saved_on_available_shard(cluster, has_pending_update):
    """The mount reads a file of shard 1 just before that shard loses its majority."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--meta-nodes=6", "--meta-shards=2",
                   make_depot_option(ssd=4), mount_count=2, lease_seconds=60)
    mount, other_mount = cluster.mounts
    directories = [create_directory(other_mount / f"project{index}") for index in range(4)]
    names = {path.stat().st_ino >> SHARD_SHIFT: f"{path.name}/file" for path in directories}
    for name in names.values():
        (other_mount / name).write_text("content")
        os.utime(other_mount / name, (OLD_TIME, OLD_TIME))
    voters = sorted((node for node in cluster.get_processes().values() if 1 in node["voter_of"]),
                    key=lambda node: len(node["voter_of"]))
    check_precondition(voters[0]["voter_of"] == [1], "both shards have the same voters")
    descriptor = os.open(mount / names[1], os.O_RDONLY)
    if has_pending_update:
        os.read(descriptor, 1)
    for node in voters[:2]:
        os.kill(node["pid"], signal.SIGKILL)
    time.sleep(4)

    (mount / names[0]).read_text()
    is_visible = wait_until(lambda: (other_mount / names[0]).stat().st_atime > OLD_TIME, 20)
    assert is_visible, "the other mount has the old atime of a file on shard 0 after 20 s"
