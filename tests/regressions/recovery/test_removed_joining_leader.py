"""CN4: `meta remove` of an added node that leads shard 0 before its move is in the cluster map."""

import re
import time

import pytest

from membership import SMALL_CLUSTER_OPTIONS, list_node_names, run_meta_command
from support import check_precondition, run_command, wait_until


@pytest.mark.parametrize("delay_seconds", [
    pytest.param(0, id="remove_during_move"),
    pytest.param(3, id="control_remove_after_move"),
])
def test_removal_of_added_node_keeps_shard_available(cluster, delay_seconds):
    """No process fails, so the file system keeps answering."""
    cluster.create(*SMALL_CLUSTER_OPTIONS)
    cluster.start_all("--meta-nodes=4")
    # As in the runbook, `meta_addresses` lists only the existing nodes until the new one joins.
    cluster.stop_processes("meta3")
    config_path = cluster.get_config_path("meta3")
    pattern = re.compile(r"^meta_addresses = \[[^]]*\]", re.M)
    addresses = pattern.search(cluster.get_config_path("meta0").read_text()).group()
    config_path.write_text(pattern.sub(addresses, config_path.read_text()))
    cluster.start_process("meta3")
    run_meta_command(cluster, "add", config_path)
    check_precondition(
        wait_until(lambda: "raft group 0: node 4 leads" in cluster.read_logs("meta3"), 20, 0.002),
        "meta3 has not become the leader of shard 0")
    time.sleep(delay_seconds)
    run_meta_command(cluster, "remove", "meta3", timeout=10, check=False)
    time.sleep(1)
    result = run_command("mkdir", cluster.mounts[0] / "directory", timeout=40, check=False)
    status = cluster.run_exnode("status", check=False)
    assert result.returncode == 0, (
        f"mkdir has exit_code={result.returncode}; status: {status.stdout}{status.stderr}")
    assert wait_until(lambda: "meta3" not in list_node_names(cluster), 30)
    shard_count = cluster.query_json("status")["shards"]
    processes = cluster.get_processes()
    assert [len(processes[f"meta{index}"]["voter_of"]) for index in range(3)] == [shard_count] * 3
