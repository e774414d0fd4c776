"""ND5: a node of an older release gets no replica until it is upgraded."""

import pytest

from backups import erase_data_directory, get_status, upgrade_processes
from harness.cluster import get_released_program
from support import make_depot_option, wait_until


@pytest.mark.upgrade
def test_added_node_waits_for_its_upgrade(cluster):
    def get_added_node():
        return get_status(cluster)["meta_nodes"][1]

    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--meta-nodes=1", "--meta-shards=1",
                   make_depot_option(3))
    mount = cluster.mounts[0]
    cluster.start_all("--meta-nodes", 2)
    cluster.stop_processes("meta1")
    erase_data_directory(cluster, "meta1")
    current_binary, cluster.binary = cluster.binary, get_released_program(4)
    cluster.start_process("meta1")
    cluster.binary = current_binary
    cluster.run_exnode("meta", "add", cluster.get_config_path("meta1"), cwd=mount)
    assert wait_until(lambda: "until it is upgraded" in cluster.read_logs("meta0"), 30)
    assert wait_until(lambda: get_added_node()["state"] == "down", 30)
    assert cluster.get_processes()["meta1"]["voter_of"] == []
    (mount / "file").write_text("content")
    upgrade_processes(cluster, "meta1")
    assert wait_until(lambda: cluster.get_processes()["meta1"]["voter_of"] == [0], 60)
