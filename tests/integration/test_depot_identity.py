"""Disks that are copied, moved, exchanged or relabelled."""

import time
from pathlib import Path

from fault_support import find_process, keep_killed, list_fragments, restart_processes, save_file
from health_support import (REBUILT_BYTES, fetch_status, list_used_depots, make_options, set_config,
                            wait_for_causes, wait_for_health)
from support import MIB, generate_bytes

from harness.cluster import get_exnode, run_exnode, wait_until
from harness.faults import pause_processes, restore_disk

DATA = generate_bytes(MIB, 2)


def start_with_spare(start_cluster):
    """Return a cluster, a file on ssd-0 to ssd-2, ssd-0, and the dead and empty ssd-3."""
    cluster = start_cluster(*make_options(4))
    original, spare = find_process(cluster, "ssd-0"), find_process(cluster, "ssd-3")
    wait_until(lambda: len(fetch_status(cluster)["depots"]) == 4, 30, "all depots have registered")
    cluster.kill_processes([spare])
    save_file(cluster.mounts[0] / "file", DATA)
    return cluster, cluster.mounts[0] / "file", original, spare


def test_copy_stays_refused_while_its_original_restarts(start_cluster):
    cluster, path, original, spare = start_with_spare(start_cluster)
    restore_disk(spare, Path(original["data_dir"]))
    cluster.start_processes([spare])
    wait_for_causes(cluster, {"ssd-3": "is a copy of that of the running depot 'ssd-0'"})
    with keep_killed(cluster, [original]):
        wait_until(lambda: get_exnode(path)["health"] == "degraded", 30, "ssd-0 is down")
        time.sleep(1)
    wait_until(lambda: get_exnode(path)["health"] == "ok", 30, "ssd-0 is up")
    assert "ssd-0" in list_used_depots(path)


def test_original_does_not_serve_after_its_copy_took_over(start_cluster):
    cluster, path, original, spare = start_with_spare(start_cluster)
    with pause_processes([original]):
        restore_disk(spare, Path(original["data_dir"]))
        cluster.start_processes([spare])
        wait_until(lambda: "ssd-3" in list_used_depots(path), 30, "the copy has registered")
    wait_until(lambda: "running depot 'ssd-3'" in cluster.read_logs("ssd-0"), 30,
               "the original has withdrawn")
    with keep_killed(cluster, [find_process(cluster, name) for name in ("ssd-1", "ssd-2")]):
        assert (cluster.mounts[1] / "file").read_bytes() == DATA
    assert cluster.sum_metric(REBUILT_BYTES, role="migrator") == 0
    # The original's heartbeats must not hide the death of the process that clients use.
    cluster.kill_processes([find_process(cluster, "ssd-3")])
    wait_until(lambda: "ssd-3" in str(fetch_status(cluster)["problems"]), 30, "ssd-3 is down")


def test_disks_exchanged_between_tiers_are_refused_with_the_cause(start_cluster):
    cluster = start_cluster(*make_options(3, capacity_count=1))
    save_file(cluster.mounts[0] / "file", DATA)
    run_exnode("policy", "create", "single", "--copies", 1, "--tier", "capacity",
               cwd=cluster.mounts[0])
    run_exnode("policy", "set", cluster.mounts[0], "single")
    save_file(cluster.mounts[0] / "other", DATA)
    depots = [find_process(cluster, name) for name in ("ssd-0", "capacity-0")]
    with keep_killed(cluster, depots):
        for depot, other in zip(depots, reversed(depots)):
            set_config(depot, data_dir=other["data_dir"])
    wait_for_causes(cluster, {"capacity-0": "holds data of tier ssd",
                              "ssd-0": "holds data of tier capacity"})


def test_relabelled_depots_are_reported_until_the_room_rule_holds_again(start_cluster):
    cluster = start_cluster(*make_options(4))
    run_exnode("policy", "create", "pair", "--copies", 2, "--tier", "ssd", "--rooms", 2,
               "--survive-room-loss", cwd=cluster.mounts[0])
    run_exnode("policy", "set", cluster.mounts[0], "pair")
    path = cluster.mounts[0] / "file"
    save_file(path, DATA)
    [name] = [fragment["depot"] for fragment in list_fragments(path) if fragment["room"] == "a"]

    with keep_killed(cluster, cluster.list_processes(role="migrator")):
        set_config(find_process(cluster, name), room="b")
        restart_processes(cluster, name=name)
        wait_until(lambda: fetch_status(cluster)["misplaced_segments"] == 1, 30, "it is reported")
        exnode = get_exnode(path)
        assert (exnode["compliant"], exnode["survives"]["rooms"]) == (False, 0)
        assert cluster.run_fsck()["misplaced_segments"] == 1
    wait_for_health(cluster, "ok")
    assert get_exnode(path)["survives"]["rooms"] == 1
    cluster.kill_processes([find_process(cluster, name),
                            *cluster.list_processes(role="depot", room="b")])
    assert (cluster.mounts[1] / "file").read_bytes() == DATA
