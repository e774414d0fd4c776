"""J3: the only copy of a confirmed change is a saved replica, which its node then deletes."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from small_cluster import (DEPOT_NAMES, copy_data_directories, create_small_cluster,
                           enable_fault_shim, find_leader, get_pids, restore_data_directories,
                           set_control_field, suspend_processes, try_start_processes, wait_for_exit,
                           wait_for_witnesses)
from support import KIB, MIB, check_precondition, run_command, wait_until

MAJORITY_NAMES = ("meta0", "meta1")
SURVIVOR_NAME = "meta2"


def kill_together(pids, *names):
    for name in names:
        os.kill(pids[name], signal.SIGKILL)
    for name in names:
        wait_for_exit(pids[name], 10)


def is_logged(cluster, text):
    paths = (cluster.get_data_directory(SURVIVOR_NAME) / "raft/log").glob("*.log")
    return any(text.encode() in path.read_bytes() for path in paths)


def commit_directory_after_copy(cluster):
    """Copies the majority's disks, and kills the survivor once it has logged a mkdir."""
    pids = get_pids(cluster)
    with ThreadPoolExecutor() as executor:
        set_control_field(cluster, MAJORITY_NAMES, "is_sync_blocked", 1)
        copy_data_directories(cluster, *MAJORITY_NAMES)
        witness_records = {path: path.read_bytes()
                           for path in cluster.directory.glob("data/*/witness_records")}
        creation = executor.submit((cluster.mounts[0] / "last_commit").mkdir)
        check_precondition(wait_until(lambda: is_logged(cluster, "last_commit"), 30, 0.02),
                           "the survivor has not logged the mkdir")
        kill_together(pids, SURVIVOR_NAME)
        set_control_field(cluster, MAJORITY_NAMES, "is_sync_blocked", 0)
        creation.result()
    kill_together(pids, *MAJORITY_NAMES, *DEPOT_NAMES, "mount0")
    cluster.stop()
    return witness_records


def run_restored_majority(cluster, witness_records):
    """Repeats the trigger of issue K5, up to the return of the survivor."""
    restore_data_directories(cluster, *MAJORITY_NAMES)
    for path, content in witness_records.items():
        path.write_bytes(content)
    copy_data_directories(cluster, SURVIVOR_NAME)
    run_command("find", cluster.get_data_directory(SURVIVOR_NAME), "-mindepth", 1, "-delete")
    cluster.start_all()
    for _ in range(100):
        os.setxattr(cluster.mounts[0], "user.padding", os.urandom(KIB))
    cluster.stop()
    restore_data_directories(cluster, SURVIVOR_NAME)


def start_with_survivor(cluster):
    try_start_processes(cluster, *MAJORITY_NAMES)
    time.sleep(4)
    try_start_processes(cluster, SURVIVOR_NAME, *DEPOT_NAMES)
    check_precondition(wait_until(lambda: count_saves(cluster) > 0, 60), "no replica was saved")
    cluster.start_all()


def count_saves(cluster):
    return cluster.read_logs(SURVIVOR_NAME).count("saved this replica")


def list_saved_replicas(cluster):
    return sorted((cluster.get_data_directory(SURVIVOR_NAME) / "raft/saved").glob("*[0-9]"))


def fill_disk(directory, free_percent):
    usage = os.statvfs(directory)
    free_bytes = usage.f_blocks * usage.f_frsize * free_percent // 100
    run_command("fallocate", "--length", usage.f_bavail * usage.f_frsize - free_bytes,
                directory / "filler")


@pytest.mark.parametrize("free_percent", [pytest.param(4, id="4_percent_free"),
                                          pytest.param(8, id="control")])
def test_saved_replica_is_kept_on_nearly_full_disk(cluster, free_percent):
    """A saved replica of under 1 MiB stays while its disk has over 30 MiB free."""
    enable_fault_shim(cluster)
    create_small_cluster(cluster, mount_count=1)
    wait_for_witnesses(cluster)
    (cluster.mounts[0] / "file").touch()
    run_restored_majority(cluster, commit_directory_after_copy(cluster))
    data_directory = cluster.get_data_directory(SURVIVOR_NAME)
    run_command("mount", "-t", "tmpfs", "-o", f"size={1024 * MIB}", "tmpfs", data_directory)
    restore_data_directories(cluster, SURVIVOR_NAME)
    fill_disk(data_directory, free_percent)
    start_with_survivor(cluster)
    time.sleep(2)
    assert "last_commit" in os.listdir(cluster.mounts[0]) or list_saved_replicas(cluster), (
        f"no node has the confirmed mkdir; problems={cluster.query_json('status')['problems']}")


def test_deletion_for_space_is_reported(cluster):
    """A saved replica that alone holds most of a full disk's space goes, and `status` says so."""
    create_small_cluster(cluster, mount_count=1)
    cluster.stop_processes(SURVIVOR_NAME)
    data_directory = cluster.get_data_directory(SURVIVOR_NAME)
    copy_data_directories(cluster, SURVIVOR_NAME)
    run_command("mount", "-t", "tmpfs", "-o", f"size={1024 * MIB}", "tmpfs", data_directory)
    restore_data_directories(cluster, SURVIVOR_NAME)
    older, newer = (data_directory / f"raft/saved/0-{time.time_ns() + index}" for index in (0, 1))
    for replica, table_bytes in (older, MIB), (newer, 64 * MIB):
        (replica / "store").mkdir(parents=True)
        (replica / "store/1.sst").write_bytes(bytes(table_bytes))
        (replica / "log").touch()
    fill_disk(data_directory, 4)
    cluster.start_process(SURVIVOR_NAME)
    assert wait_until(lambda: f"{newer.name}.deleted" in str(cluster.query_json("status")), 20)
    assert list_saved_replicas(cluster) == [older]


def crash_survivor_as_leader(cluster, round_index):
    """Kills the survivor while it leads and has an entry that no other node has synced."""
    for _ in range(20):
        time.sleep(1)
        check_precondition(wait_until(lambda: find_leader(cluster, 0), 30), "no node leads")
        if (leader := find_leader(cluster, 0)) == SURVIVOR_NAME:
            break
        cluster.kill_by_name(leader)
        wait_until(lambda: find_leader(cluster, 0), 10)
        cluster.start_process(leader)
    check_precondition(leader == SURVIVOR_NAME, "the survivor has not become the leader")
    pids, save_count = get_pids(cluster), count_saves(cluster)
    name = f"unconfirmed{round_index}"
    with ThreadPoolExecutor() as executor:
        for other_name in MAJORITY_NAMES:
            suspend_processes(pids[other_name])
        creation = executor.submit((cluster.mounts[0] / name).mkdir)
        check_precondition(wait_until(lambda: is_logged(cluster, name), 10, 0.01),
                           "the survivor has not logged the mkdir")
        kill_together(pids, SURVIVOR_NAME, *MAJORITY_NAMES)
        try_start_processes(cluster, *MAJORITY_NAMES)
        creation.result()
    cluster.start_process(SURVIVOR_NAME)
    check_precondition(wait_until(lambda: count_saves(cluster) > save_count, 20),
                       "the crash has saved no replica")


@pytest.mark.parametrize("crash_count", [pytest.param(2, id="two_crashes"),
                                         pytest.param(1, id="control")])
def test_saved_replica_outlasts_later_crashes(cluster, crash_count):
    """K5 promises the saved replica for three days while 5% of the disk is free."""
    enable_fault_shim(cluster)
    create_small_cluster(cluster, mount_count=1)
    wait_for_witnesses(cluster)
    (cluster.mounts[0] / "file").touch()
    run_restored_majority(cluster, commit_directory_after_copy(cluster))
    start_with_survivor(cluster)
    [saved_replica] = list_saved_replicas(cluster)
    for round_index in range(crash_count):
        crash_survivor_as_leader(cluster, round_index)
    time.sleep(2)
    assert "last_commit" in os.listdir(cluster.mounts[0]) or saved_replica.exists(), (
        f"no node has the confirmed mkdir; problems={cluster.query_json('status')['problems']}")
