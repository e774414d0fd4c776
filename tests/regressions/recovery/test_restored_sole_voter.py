"""CN3: one of three metadata nodes starts on a copy from when it was its shards' only voter."""

import shutil
import threading
import time

import pytest

from membership import SMALL_CLUSTER_OPTIONS, run_meta_command
from support import (capture_error, check_precondition, find_read_error, run_command,
                     wait_until, write_synced_file)

SHARD_COUNT = 2
OTHER_NODES = ("meta1", "meta2")


def copy_first_node(cluster, copy_path):
    cluster.stop_processes("meta0")
    run_command("cp", "-a", cluster.get_data_directory("meta0"), copy_path)
    cluster.start_process("meta0")


def wait_for_three_voters(cluster):
    def has_three_voters():
        processes = cluster.get_processes()
        return cluster.get_health() == "ok" and all(
            len(processes[name]["voter_of"]) == SHARD_COUNT for name in ("meta0", *OTHER_NODES))

    check_precondition(wait_until(has_three_voters, 30), "the shards lack three voters")


def recover_first_node(cluster, request_copy_path):
    """Follows the runbook for a lost majority, up to the start of the emptied nodes."""
    cluster.stop_processes("mount0", "migrator0")
    cluster.stop_processes("meta0", *OTHER_NODES)
    for name in OTHER_NODES:
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.get_data_directory(name).mkdir(mode=0o700)
    cluster.run_exnode("meta", "recover", cluster.get_config_path("meta0"), "--accept-data-loss")
    if request_copy_path:
        run_command("cp", "-a", cluster.get_data_directory("meta0"), request_copy_path)
    cluster.start_process("meta0")
    check_precondition(
        wait_until(lambda: len(cluster.get_processes()["meta0"]["leader_of"]) == SHARD_COUNT, 20),
        "meta0 does not lead the recovered shards")


def grow_cluster(cluster, copy_path):
    cluster.create(*SMALL_CLUSTER_OPTIONS, f"--meta-shards={SHARD_COUNT}", "--meta-nodes=1")
    time.sleep(1)
    copy_first_node(cluster, copy_path)
    cluster.start_all("--meta-nodes=3")
    for name in OTHER_NODES:
        run_meta_command(cluster, "add", cluster.get_config_path(name))


@pytest.mark.parametrize("copy_kind", ["copy_of_sole_voter", "copy_with_recovery_request",
                                       "copy_before_growth", "control_copy_of_one_of_three_voters"])
def test_restored_node_serves_nothing_alone(cluster, copy_kind):
    """One of three disks is an old copy, and its host boots first. Nothing is stale or lost."""
    copy_path = cluster.directory / "copy"
    if copy_kind == "copy_before_growth":
        grow_cluster(cluster, copy_path)
    else:
        cluster.create(*SMALL_CLUSTER_OPTIONS, f"--meta-shards={SHARD_COUNT}")
        time.sleep(1)
        recover_first_node(cluster, copy_kind == "copy_with_recovery_request" and copy_path)
        if copy_kind == "copy_of_sole_voter":
            copy_first_node(cluster, copy_path)
        cluster.start_all()
    wait_for_three_voters(cluster)
    if not copy_path.exists():
        copy_first_node(cluster, copy_path)
        wait_for_three_voters(cluster)
    mount = cluster.mounts[0]
    write_synced_file(mount / "earlier", b"earlier")
    time.sleep(3)  # The leaders write their position to the witnesses every 2 s.

    cluster.stop()
    shutil.rmtree(cluster.get_data_directory("meta0"))
    copy_path.rename(cluster.get_data_directory("meta0"))
    outcomes = {}

    def start_clients_and_use_mount():
        for name in ("ssd-0", "ssd-1", "ssd-2", "mount0"):
            cluster.start_process(name)
        outcomes["early_read_error"] = find_read_error(mount / "earlier", b"earlier")
        outcomes["write_error"] = capture_error(write_synced_file, mount / "later", b"later")

    cluster.start_process("meta0")
    thread = threading.Thread(target=start_clients_and_use_mount, daemon=True)
    thread.start()
    thread.join(8)
    for name in OTHER_NODES:
        cluster.start_process(name)
    thread.join(40)
    check_precondition("write_error" in outcomes, f"the calls have not returned: {outcomes}")
    time.sleep(4)

    def has_all_leaders():
        processes = cluster.get_processes().values()
        return sum(len(process["leader_of"]) for process in processes) == SHARD_COUNT

    outcomes["lacks_leader"] = not wait_until(has_all_leaders, 15)
    if not outcomes["lacks_leader"]:
        # A mount that has seen a rollback refuses the whole shard.
        cluster.stop_processes("mount0")
        cluster.start_process("mount0")
        for name in ("earlier", "later"):
            outcomes[f"final_{name}_error"] = find_read_error(mount / name, name.encode())
    is_intact = not any(outcomes.values())
    assert is_intact, outcomes
