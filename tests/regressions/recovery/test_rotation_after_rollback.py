"""J18: a rollback of shard 0 to a state before a rotation of the capability key."""

import re
import time

import pytest

from small_cluster import copy_data_directories, create_small_cluster, restore_data_directories
from support import wait_until, write_synced_file


def read_signing_key(map_path):
    """Returns the 32-byte secret of the only entry of ClusterMap.capability_keys (field 8)."""
    [secret] = re.findall(rb"\x42(?:\x22|\x24\x08.)\x12\x20(.{32})", map_path.read_bytes(), re.S)
    return secret


@pytest.mark.parametrize("rotates_key", [pytest.param(True, id="lost_rotation"),
                                         pytest.param(False, id="control")])
def test_rollback_does_not_bring_back_rotated_key(cluster, rotates_key):
    """The key that a lost rotation had replaced leaves the cluster map again by itself."""
    [mount] = create_small_cluster(cluster, "--meta-nodes=1", mount_count=1)
    write_synced_file(mount / "file", b"saved")
    map_path = cluster.get_data_directory("meta0") / "cluster_map"
    cluster.stop()
    old_key = read_signing_key(map_path)
    copy_data_directories(cluster, "meta0")
    cluster.start_all()
    if rotates_key:
        cluster.run_exnode("key", "rotate", "--grace-period", "0s")
        assert wait_until(lambda: old_key not in map_path.read_bytes(), 20)
    cluster.stop()
    restore_data_directories(cluster, "meta0")
    assert old_key in map_path.read_bytes()
    cluster.start_all()
    if rotates_key:
        assert wait_until(lambda: old_key not in map_path.read_bytes(), 30)
    else:
        time.sleep(5)
        assert old_key in map_path.read_bytes()
    assert (mount / "file").read_bytes() == b"saved"
