"""The remedy for a fenced node, after two survivors have each recovered some of the shards."""

import itertools
import os
import re
import signal
import time

import pytest

from backups import (erase_data_directory, get_status, list_names, list_problems, save_files,
                     wait_until_healthy)
from support import KIB, check_precondition, make_depot_option, run_command, wait_until

SHARD_COUNT = 4
SURVIVORS = ("meta0", "meta1")


def lose_power(cluster):
    pids = {name: process["pid"] for name, process in cluster.get_processes().items()}
    for signal_number in signal.SIGSTOP, signal.SIGKILL:
        for pid in pids.values():
            os.kill(pid, signal_number)
    cluster.kill_by_name(*pids)
    run_command("umount", "-f", "-l", cluster.mounts[0], check=False)


def recover_shards(cluster, name, shards):
    cluster.stop_processes(name)
    cluster.run_exnode("meta", "recover", cluster.get_config_path(name), "--shards",
                       ",".join(map(str, shards)), "--accept-data-loss")
    cluster.start_process(name)
    time.sleep(6)  # The runbook: wait until the running nodes report the missing witnesses.


def list_led_shards(cluster):
    return sorted(shard for process in cluster.get_processes().values()
                  for shard in process["leader_of"])


@pytest.mark.parametrize("shards_by_survivor", [
    pytest.param({"meta0": [0, 2], "meta1": [1, 3]}, id="two_survivors"),
    pytest.param({"meta0": [0, 1, 2, 3]}, id="control_one_survivor"),
])
def test_remedy_for_fenced_node_keeps_every_shard(cluster, shards_by_survivor):
    """After a power loss, meta2 and two depots stay dead. The test follows the runbook's "A shard
    waits for its witnesses", and then each remedy that `status` gives for a fenced node."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(5),
                   "--meta-shards", SHARD_COUNT)
    files = save_files(cluster.mounts[0], file_count=40, size=KIB)
    wait_until_healthy(cluster)
    time.sleep(2)
    witness_sets = get_status(cluster)["witnesses"]
    dead_depots = next((pair for pair in itertools.combinations(list_names(cluster, "depot"), 2)
                        if all(set(pair) & set(names) for names in witness_sets)), None)
    check_precondition(dead_depots, f"no two depots cover {witness_sets=}")
    lose_power(cluster)
    for name in [*SURVIVORS, *set(list_names(cluster, "depot")) - set(dead_depots)]:
        cluster.start_process(name)
    time.sleep(6)
    check_precondition(list_led_shards(cluster) == [], "a shard has a leader without a recovery")

    for name, shards in shards_by_survivor.items():
        recover_shards(cluster, name, shards)
    check_precondition(wait_until(lambda: len(list_led_shards(cluster)) == SHARD_COUNT, 20),
                       f"only shards {list_led_shards(cluster)} have leaders after the recovery")
    for name in "migrator0", "mount0":
        cluster.start_process(name)
    check_precondition(all(path.read_bytes() == content for path, content in files.items()),
                       "the recovery has changed a file")
    wait_until(lambda: any("is fenced" in summary for summary in list_problems(cluster)), 10)

    remedies = [problem for problem in get_status(cluster)["problems"]
                if "is fenced" in problem["summary"] and "on an empty one" in problem["action"]]
    for remedy in remedies[:1]:
        name = re.match(r"metadata node (\w+)", remedy["summary"])[1]
        cluster.stop_processes(name)
        erase_data_directory(cluster, name)
        cluster.start_process(name)
    wait_until(lambda: len(list_led_shards(cluster)) == SHARD_COUNT, 20)
    assert len(list_led_shards(cluster)) == SHARD_COUNT, (
        f"led_shards={list_led_shards(cluster)}, {remedies=}")

    def list_fenced_nodes():
        return [node["name"] for node in get_status(cluster)["meta_nodes"]
                if node["state"] == "fenced"]

    for name in [] if remedies else list_fenced_nodes():
        [action] = [problem["action"] for problem in get_status(cluster)["problems"]
                    if problem["summary"].startswith(f"metadata node {name} is fenced")]
        assert "`exnode meta discard-fenced CONFIG`" in action
        cluster.stop_processes(name)
        cluster.run_exnode("meta", "discard-fenced", cluster.get_config_path(name))
        cluster.start_process(name)
        assert wait_until(lambda: len(list_led_shards(cluster)) == SHARD_COUNT, 30)
    assert wait_until(lambda: all(len(cluster.get_processes()[name]["voter_of"]) == SHARD_COUNT
                                  for name in SURVIVORS), 30), cluster.get_processes()
    assert all(path.read_bytes() == content for path, content in files.items())
    cluster.stop_processes("meta0")
    refusal = cluster.run_exnode("meta", "discard-fenced", cluster.get_config_path("meta0"),
                                 check=False)
    assert refusal.returncode == 1 and "after a later recovery" in refusal.stderr
