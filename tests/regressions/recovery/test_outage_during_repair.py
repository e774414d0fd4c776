"""An outage of one shard that begins while the namespace repair runs."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import (check_precondition, create_directory_on_shard, format_result,
                     make_depot_option, run_command, wait_until)

# With 5 nodes, these are the replicas of shard 0.
LOST_NAMES, SURVIVOR_NAME = ("meta0", "meta1"), "meta2"
# Without this node and LOST_NAMES, shard 1 has no majority, and HEALTHY_SHARD has one.
FAILING_NAME, HEALTHY_SHARD = "meta3", 2
# The repair restores the name of each one whose inode is on another shard, which prolongs it.
LOST_DIRECTORY_COUNT = 1000


def create_cluster(cluster):
    """Returns a directory with three files on HEALTHY_SHARD."""
    cluster.create("--no-throttle", "--meta-nodes=5", "--meta-shards=3", "--migrators=0",
                   make_depot_option(ssd=3))
    directory = create_directory_on_shard(cluster.mounts[0], "healthy", HEALTHY_SHARD)
    for name in ("linked", "unlinked", "renamed"):
        (directory / name).touch()
    time.sleep(1)
    return directory


def move_healthy_leader(cluster, directory):
    """Makes meta4, which has no other shard, lead HEALTHY_SHARD, so that no balancing follows.

    Each new leader waits again for the repairing node.
    """
    cluster.stop_processes(FAILING_NAME)
    (directory / "missed").touch()  # With the shorter log, that node cannot win the election.
    cluster.stop_processes(SURVIVOR_NAME)
    cluster.start_process(FAILING_NAME)
    check_precondition(
        wait_until(lambda: cluster.find_leader(HEALTHY_SHARD)["name"] == "meta4", 30),
        f"meta4 does not lead shard {HEALTHY_SHARD}")


def interrupt_repair(cluster, failing_name, stopped_names):
    """Recovers shard 0 without `stopped_names`, and kills `failing_name` during the repair."""
    cluster.stop_processes(SURVIVOR_NAME)
    for index in range(LOST_DIRECTORY_COUNT):
        (cluster.mounts[0] / f"lost{index}").mkdir()
    cluster.stop_processes(*stopped_names)
    cluster.kill_by_name(*LOST_NAMES)
    cluster.run_exnode("meta", "recover", cluster.get_config_path(SURVIVOR_NAME), "--shards", 0,
                       "--accept-data-loss")

    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.start_process, SURVIVOR_NAME)
        check_precondition(
            wait_until(lambda: cluster.get_processes()[failing_name]["running"], 30),
            f"{failing_name} is not running")
        failing_pid = cluster.get_processes()[failing_name]["pid"]
        check_precondition(
            wait_until(lambda: "repair: STEP_" in cluster.read_logs(SURVIVOR_NAME), 60, 0.005),
            "the repair made no change")
        os.kill(failing_pid, signal.SIGKILL)


def check_name_changes(cluster, directory, failing_name):
    run_command("touch", directory / "created")
    check_precondition("repaired the namespace" not in cluster.read_logs(SURVIVOR_NAME),
                       "the repair ended before the outage")

    commands = [("link", directory / "linked", directory / "link"),
                ("unlink", directory / "unlinked"),
                ("mv", "-T", directory / "renamed", directory / "new_name")]
    results = {command[0]: run_command(*command, timeout=4, check=False) for command in commands}
    cluster.start_process(failing_name)
    failures = {name: format_result(result) for name, result in results.items()
                if result.returncode != 0}
    assert not failures, f"{failures=}"
    assert wait_until(lambda: "repaired the namespace" in cluster.read_logs(SURVIVOR_NAME), 120)


def test_healthy_shard_changes_names_after_repair_is_interrupted(cluster):
    directory = create_cluster(cluster)
    interrupt_repair(cluster, FAILING_NAME, ["mount0"])
    cluster.start_process("mount0")
    check_name_changes(cluster, directory, FAILING_NAME)
    report = cluster.query_json("fsck")
    assert report["namespace_errors"] == 0, f"fsck problems={report['problems']}"


def test_healthy_shard_changes_names_after_repairing_node_is_killed(cluster):
    directory = create_cluster(cluster)
    descriptor = os.open(directory, os.O_PATH)
    move_healthy_leader(cluster, directory)
    interrupt_repair(cluster, SURVIVOR_NAME, [])
    check_name_changes(cluster, Path(f"/proc/{os.getpid()}/fd/{descriptor}"), SURVIVOR_NAME)
    os.close(descriptor)
