"""CN1: `meta remove` of the node that is founding a new shard."""

import itertools
import os
import random
import re
import signal
import threading
import time

import pytest

from membership import SMALL_CLUSTER_OPTIONS, list_node_names, run_meta_command, wait_for_founder
from support import (check_precondition, find_read_error, get_shard, make_content,
                     wait_until, write_synced_file)

LAST_ROUND_START_SECONDS = 70


class FileWriter:
    """A thread that keeps creating a directory with one synced file, on each shard in turn."""

    def __init__(self, mount):
        self.mount = mount
        self.shards_by_index = {}
        self.errors = []
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.write_files, daemon=True)
        self.thread.start()

    def write_files(self):
        for index in itertools.count():
            if self.stop_event.wait(0.002):
                return
            try:
                directory = self.mount / f"directory{index}"
                directory.mkdir()
                write_synced_file(directory / "file", make_content(index, 100))
                self.shards_by_index[index] = get_shard(directory)
            except OSError as error:
                self.errors.append(error)


def create_cluster(cluster, shard_count):
    """With many shards, a removed node stays in the cluster map for a few seconds."""
    cluster.create(*SMALL_CLUSTER_OPTIONS, "--meta-nodes=4", f"--meta-shards={shard_count}")

    # The first moves spread each shard's replicas over the three rooms.
    def has_stable_placement():
        nodes = cluster.query_json("status")["meta_nodes"]
        time.sleep(1)
        return nodes == cluster.query_json("status")["meta_nodes"]

    check_precondition(wait_until(has_stable_placement, 30), "replicas are still moving")


def wait_for_shard(cluster, shard):
    check_precondition(
        wait_until(lambda: cluster.query_json("status").get("shards", 0) > shard, 20),
        f"shard {shard} has not appeared")


def wait_for_removal(cluster, name):
    check_precondition(wait_until(lambda: name not in list_node_names(cluster), 40),
                       f"{name} is still in the cluster map")
    time.sleep(1 + random.random() / 10)


def has_received_replicas(cluster, name):
    status = cluster.query_json("status")
    shards = next(node["shards"] for node in status["meta_nodes"] if node["name"] == name)
    return status["health"] == "ok" and len(shards) >= status["shards"] // 2


def assert_files_are_intact(cluster, writer):
    writer.stop_event.set()
    writer.thread.join(10)
    cluster.stop_processes("mount0")  # A mount that has seen a rollback refuses the whole shard.
    cluster.start_process("mount0")
    read_errors = {index: error for index in writer.shards_by_index if (
        error := find_read_error(writer.mount / f"directory{index}/file",
                                 make_content(index, 100)))}
    status = cluster.query_json("status")
    is_intact = not read_errors and not writer.errors and not status["rolled_back_shards"]
    assert is_intact, (
        f"{len(read_errors)} of {len(writer.shards_by_index)} synced files fail, on shards "
        f"{sorted({writer.shards_by_index[index] for index in read_errors})}: "
        f"{set(read_errors.values())}; write_error_count={len(writer.errors)}, "
        f"health={status['health']}, rolled_back_shards={status['rolled_back_shards']}")


@pytest.mark.parametrize("removes_founder", [
    pytest.param(True, id="remove_paused_founder"),
    pytest.param(False, id="control_remove_after_founding"),
])
def test_paused_founder_loses_no_synced_file(cluster, removes_founder):
    """One node is paused for about 2 s, so every file that `fsync` has confirmed stays readable."""
    shard = 32
    create_cluster(cluster, shard)
    pids = {name: process["pid"] for name, process in cluster.get_processes().items()}
    run_meta_command(cluster, "shards", shard + 1)
    founder = wait_for_founder(cluster, shard)
    if not removes_founder:
        wait_for_shard(cluster, shard)
    os.kill(pids[founder], signal.SIGSTOP)
    run_meta_command(cluster, "remove", founder)
    leader_message = f"leading shard {shard} in term"
    check_precondition(
        wait_until(lambda: cluster.read_logs("meta*").count(leader_message) > (not removes_founder),
                   20, 0.02), f"no other node leads shard {shard}")
    os.kill(pids[founder], signal.SIGCONT)
    time.sleep(0.2)
    writer = FileWriter(cluster.mounts[0])
    wait_for_removal(cluster, founder)
    assert_files_are_intact(cluster, writer)


@pytest.mark.parametrize("removes_founder", [
    pytest.param(True, id="remove_during_founding"),
    pytest.param(False, id="control_remove_after_founding"),
])
def test_added_shard_loses_no_synced_file(cluster, removes_founder):
    """The same without a fault. In each round, the founder's next pass races its successor's."""
    create_cluster(cluster, 24)
    writer = FileWriter(cluster.mounts[0])
    deadline = time.monotonic() + LAST_ROUND_START_SECONDS
    for shard in itertools.count(24):
        run_meta_command(cluster, "shards", shard + 1)
        founder = wait_for_founder(cluster, shard)
        if not removes_founder:
            wait_for_shard(cluster, shard)
        run_meta_command(cluster, "remove", founder)
        wait_for_removal(cluster, founder)
        is_rolled_back = bool(cluster.query_json("status")["rolled_back_shards"])
        if writer.errors or is_rolled_back or time.monotonic() > deadline:
            break
        run_meta_command(cluster, "add", cluster.get_config_path(founder))
        wait_until(lambda: has_received_replicas(cluster, founder), 10)
    assert_files_are_intact(cluster, writer)


@pytest.mark.parametrize("resumes_founder", [
    pytest.param(True, id="founder_resumes"),
    pytest.param(False, id="control_founder_is_killed"),
])
def test_shard_appears_after_founder_removal(cluster, resumes_founder):
    """The removed founder resumes while its successor adds members. The shard must still appear."""
    shard = 4
    create_cluster(cluster, shard)
    time.sleep(3)  # Without this delay, the race hit only 1 of 6 runs.
    pids = {name: process["pid"] for name, process in cluster.get_processes().items()}
    run_meta_command(cluster, "shards", shard + 1)
    founder = wait_for_founder(cluster, shard)
    os.kill(pids[founder], signal.SIGSTOP)
    run_meta_command(cluster, "remove", founder)
    pattern = re.compile(rf'group {shard}: node \d+ leads term 2"')
    check_precondition(
        wait_until(lambda: len(pattern.findall(cluster.read_logs("meta*"))) > 1, 10, 0.005),
        f"shard {shard} has not been founded again")
    os.kill(pids[founder], signal.SIGCONT if resumes_founder else signal.SIGKILL)
    has_appeared = wait_until(lambda: cluster.query_json("status").get("shards", 0) > shard, 30)
    assert has_appeared, [row["summary"] for row in cluster.query_json("status")["problems"]]
