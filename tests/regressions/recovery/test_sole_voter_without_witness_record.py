"""ND4: a copy of a sole voter leads alone if its witnesses missed the return of the other nodes."""

import os
import subprocess
import time

import pytest

from backups import erase_data_directory
from small_cluster import (DEPOT_NAMES, copy_data_directories, create_small_cluster, find_leader,
                           get_pids, restore_data_directories, resume_processes, suspend_processes,
                           try_start_processes, wait_for_witnesses)
from support import call_with_timeout, check_precondition, wait_until

OTHER_NODES = ("meta1", "meta2")


@pytest.mark.parametrize("stopped_depots", [pytest.param(DEPOT_NAMES, id="depots_down"),
                                            pytest.param((), id="control")])
def test_restored_node_serves_nothing_alone(cluster, stopped_depots):
    """A mkdir is on three replicas. One of them returns to a copy, and boots first."""
    [mount] = create_small_cluster(cluster, mount_count=1)
    wait_for_witnesses(cluster)
    cluster.stop_processes("mount0")
    cluster.kill_by_name("meta0", *OTHER_NODES)
    for name in OTHER_NODES:
        erase_data_directory(cluster, name)
    cluster.run_exnode("meta", "recover", cluster.get_config_path("meta0"), "--accept-data-loss")
    try_start_processes(cluster, "meta0", "mount0")
    (mount / "earlier").mkdir()
    time.sleep(2)
    cluster.kill_by_name(*stopped_depots)
    pid = get_pids(cluster)["meta0"]
    suspend_processes(pid)
    copy_data_directories(cluster, "meta0")
    resume_processes(pid)
    try_start_processes(cluster, *OTHER_NODES)
    check_precondition(wait_until(lambda: all(cluster.get_processes()[name]["voter_of"]
                                              for name in OTHER_NODES), 20), "no three voters")
    # Without a witness the call may wait, and then nothing is confirmed.
    creation = subprocess.Popen(["mkdir", mount / "confirmed"])
    is_confirmed = wait_until(lambda: creation.poll() == 0, 5)
    assert is_confirmed or stopped_depots
    time.sleep(3)
    cluster.kill_by_name("meta0", *OTHER_NODES, "mount0")
    creation.wait(20)

    restore_data_directories(cluster, "meta0")
    try_start_processes(cluster, "meta0", *stopped_depots)
    names = None
    if wait_until(lambda: find_leader(cluster, 0), 8):
        cluster.start_process("mount0")
        names = call_with_timeout(lambda: (os.mkdir(mount / "later"), os.listdir(mount))[1], 10)
    assert not is_confirmed or names is None or "confirmed" in names, (
        f"the copy served {names=} alone")
