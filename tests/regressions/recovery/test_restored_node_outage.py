"""SP2: a restored node and a lagging one elect a leader, and then the intact node returns."""

import os
import signal
import time

import pytest

from small_cluster import (DEPOT_NAMES, copy_data_directories, create_small_cluster, find_leader,
                           get_pids, restore_data_directories, resume_processes, suspend_processes,
                           try_start_processes, wait_for_exit, wait_for_witnesses)
from support import check_precondition, wait_until, write_synced_file

RESTORED_NAME, INTACT_NAME, LAGGING_NAME = "meta0", "meta1", "meta2"


@pytest.mark.parametrize("has_unconfirmed_entry", [pytest.param(True, id="unconfirmed_entry"),
                                                   pytest.param(False, id="control")])
def test_shard_serves_once_all_nodes_run(cluster, has_unconfirmed_entry):
    """One node on an old disk counts as one lost replica, so two intact nodes serve."""
    [mount] = create_small_cluster(cluster, mount_count=1)
    wait_for_witnesses(cluster)
    write_synced_file(mount / "file", b"saved")
    cluster.stop_processes(LAGGING_NAME)
    time.sleep(5)
    pids = get_pids(cluster)
    suspend_processes(pids[RESTORED_NAME])
    copy_data_directories(cluster, RESTORED_NAME)
    resume_processes(pids[RESTORED_NAME])
    # An update of atime is committed in the background, and no caller waits for a witness.
    if has_unconfirmed_entry:
        log_paths = list((cluster.get_data_directory(INTACT_NAME) / "raft/log").glob("*.log"))
        old_logs = [path.read_bytes() for path in log_paths]
        (mount / "file").read_bytes()
        # The depots stop first. Otherwise one of them may learn of the entry in its next renewal.
        suspend_processes(*map(pids.get, DEPOT_NAMES))
        check_precondition(wait_until(lambda: [path.read_bytes() for path in log_paths] != old_logs,
                                      5, 0.005), "the read has caused no log entry")
        time.sleep(0.12)
    for pid in pids.values():
        os.kill(pid, signal.SIGKILL)
    for pid in pids.values():
        wait_for_exit(pid, 10)
    restore_data_directories(cluster, RESTORED_NAME)
    try_start_processes(cluster, RESTORED_NAME, LAGGING_NAME, *DEPOT_NAMES)
    has_leader = wait_until(lambda: find_leader(cluster, 0), 10)
    try_start_processes(cluster, INTACT_NAME)
    time.sleep(5)
    assert wait_until(lambda: find_leader(cluster, 0), 20), (
        f"all nodes run, but shard 0 has no leader; {has_leader=} without {INTACT_NAME}")
    cluster.start_process("mount0")
    assert (mount / "file").read_bytes() == b"saved"
