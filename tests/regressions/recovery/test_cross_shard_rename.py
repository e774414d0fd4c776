"""J1: a node returns to an old disk after a rename's first confirmation, and before its second."""

import multiprocessing
import os
import signal
import time

import pytest

from small_cluster import (DEPOT_NAMES, copy_data_directories, create_small_cluster, find_leader,
                           get_pids, has_stored_bytes, restore_data_directories, resume_processes,
                           suspend_processes, try_start_processes, wait_for_exit,
                           wait_for_witnesses)
from support import (capture_error, check_precondition, create_directory_on_shard,
                     wait_until, write_synced_file)

RESTORED_NAME, ABSENT_NAME, LAGGING_NAME = "meta0", "meta1", "meta2"
NEW_NAME = "renamed_file"


def read_witness_records(cluster):
    return [path.read_bytes() for path in cluster.directory.glob("data/*/witness_records")]


@pytest.mark.parametrize("pauses_mount", [pytest.param(True, id="paused_mount"),
                                          pytest.param(False, id="control")])
def test_successful_rename_keeps_file(cluster, pauses_mount):
    """After `rename` has succeeded, the new name exists, or a shard waits for the intact node."""
    [mount] = create_small_cluster(cluster, mount_count=1, shard_count=2)
    wait_for_witnesses(cluster)
    target_directory = create_directory_on_shard(mount, "directory1", 1)
    target_descriptor = os.open(target_directory, os.O_RDONLY)
    write_synced_file(mount / "old", b"saved")
    cluster.stop_processes(LAGGING_NAME)
    time.sleep(5)
    pids = get_pids(cluster)
    depot_pids = [pids[name] for name in DEPOT_NAMES]
    suspend_processes(pids[RESTORED_NAME])
    copy_data_directories(cluster, RESTORED_NAME)
    resume_processes(pids[RESTORED_NAME])

    # The paused witnesses hold the confirmation of shard 0 until the mount has been paused.
    suspend_processes(*depot_pids)
    old_records = read_witness_records(cluster)
    renamer = multiprocessing.Process(target=os.rename,
                                      args=(mount / "old", target_directory / NEW_NAME))
    renamer.start()
    check_precondition(
        wait_until(lambda: has_stored_bytes(cluster, RESTORED_NAME, NEW_NAME.encode()), 30, 0.005),
        "the rename has not been logged within 30 s")
    time.sleep(0.05)
    if pauses_mount:
        os.kill(pids["mount0"], signal.SIGSTOP)
        time.sleep(0.01)
    resume_processes(depot_pids[0])
    check_precondition(wait_until(lambda: read_witness_records(cluster) != old_records, 10, 0.001),
                       "no witness has confirmed the rename on shard 0")
    renamer.join(0.01 if pauses_mount else 10)
    for name in RESTORED_NAME, ABSENT_NAME:
        os.kill(pids[name], signal.SIGKILL)
    for name in RESTORED_NAME, ABSENT_NAME:
        wait_for_exit(pids[name], 10)
    resume_processes(*depot_pids)
    restore_data_directories(cluster, RESTORED_NAME)
    try_start_processes(cluster, RESTORED_NAME, LAGGING_NAME)
    has_leader = wait_until(lambda: find_leader(cluster, 0) and find_leader(cluster, 1), 10)
    resume_processes(pids["mount0"])
    if not has_leader:
        try_start_processes(cluster, ABSENT_NAME)
    renamer.join(15)
    check_precondition(renamer.exitcode is not None, f"rename has not returned; {has_leader=}")
    time.sleep(2)
    error = capture_error(lambda: os.stat(NEW_NAME, dir_fd=target_descriptor))
    assert renamer.exitcode != 0 or error is None, (
        f"rename succeeded, but stat of the new name gave {error}; {has_leader=}")
    assert (error is None) != (mount / "old").exists(), "the file does not have exactly one name"
