"""Planned and unplanned outages of a room, and the retirement of a host."""

import time

import pytest
from fault_support import LEASE_PERIOD, find_process, keep_killed, save_file
from health_support import (REBUILT_BYTES, fetch_status, list_used_depots, make_options,
                            wait_for_health)
from support import MIB, generate_bytes

from harness.cluster import get_exnode, run_exnode, run_exnode_json, wait_until


def save_files(cluster, count, size):
    paths = [cluster.mounts[0] / f"file{index}" for index in range(count)]
    for index, path in enumerate(paths):
        save_file(path, generate_bytes(size, index))
    return paths


def verify_files(cluster, paths, size):
    for index, path in enumerate(paths):
        assert (cluster.mounts[1] / path.name).read_bytes() == generate_bytes(size, index)


def list_room_depots(cluster, room):
    return cluster.list_processes(role="depot", room=room)


def do_all_survive_a_room(paths):
    return all(get_exnode(path)["survives"]["rooms"] > 0 for path in paths)


def test_unplanned_room_outage_leaves_space_for_writes(start_cluster):
    cluster = start_cluster(*make_options(8), "--depot-capacity", "40MB")
    paths = save_files(cluster, 68, MIB)  # Two thirds of the tier.

    with keep_killed(cluster, list_room_depots(cluster, "b")):
        wait_until(lambda: "the space that users' writes need" in str(fetch_status(cluster))
                   and all(get_exnode(path)["survives"]["depots"] > 0 for path in paths),
                   60, "every file tolerates another failure", 0.5)
        paths.append(cluster.mounts[0] / f"file{len(paths)}")
        save_file(paths[-1], generate_bytes(MIB, len(paths) - 1))
        assert not do_all_survive_a_room(paths[-1:])

    wait_until(lambda: do_all_survive_a_room(paths), 60, "the spread is restored", 0.5)
    verify_files(cluster, paths, MIB)


def test_maintenance_names_unreadable_data_and_suspends_rebuilds(start_cluster):
    cluster = start_cluster(*make_options(6, 10))
    mount = cluster.mounts[0]
    paths = save_files(cluster, 2, 6 * MIB)
    run_exnode("migrate", paths[0], "--policy", "capacity", "--wait")
    command = "maintenance", "start", "--room", "b", "--for", "4h"

    preview = run_exnode_json(*command, "--dry-run", cwd=mount)
    assert preview["unreadable_bytes"] == {"capacity": 6 * MIB}
    assert preview["unwritable_policies"] == ["capacity"]
    assert fetch_status(cluster)["maintenance"] == []
    assert "6.3 MB of policy 'capacity'" in run_exnode(*command, cwd=mount).stdout
    with keep_killed(cluster, list_room_depots(cluster, "b")):
        time.sleep(2 * LEASE_PERIOD)  # The repair delay is 1.5 lease periods.
        status = fetch_status(cluster)
    assert {depot["state"] for depot in status["depots"]} == {"up", "down"}
    assert [window["room"] for window in status["maintenance"]] == ["b"]
    run_exnode("maintenance", "stop", cwd=mount)

    wait_for_health(cluster, "ok")
    assert cluster.sum_metric(REBUILT_BYTES, role="migrator") == 0
    verify_files(cluster, paths, 6 * MIB)


@pytest.mark.parametrize("options, exit_code, message", [
    (["--for", "1h"], 2, "--room or --host"),
    (["--room", "a"], 2, "--for"),
    (["--room", "", "--for", "1h"], 2, "empty"),
    (["--room", "a", "--host", "ssd-0", "--for", "1h"], 2, "excludes"),
    (["--room", "a", "--for", "31d"], 2, "must last between"),
    (["--host", "absent", "--for", "1h"], 1, "host 'absent' has no depot")])
def test_invalid_maintenance_is_refused(shared_cluster, options, exit_code, message):
    result = run_exnode("maintenance", "start", *options, cwd=shared_cluster.mounts[0], check=False)
    assert (result.returncode, message in result.stderr) == (exit_code, True), result.stderr


def test_drained_host_is_removed_only_once_it_is_empty_and_stopped(start_cluster):
    cluster = start_cluster(*make_options(4))
    mount = cluster.mounts[0]
    [path] = save_files(cluster, 1, MIB)
    name = min(list_used_depots(path))
    [host] = [depot["host"] for depot in fetch_status(cluster)["depots"] if depot["name"] == name]

    def remove_depot():
        return run_exnode("depot", "remove", name, cwd=mount, check=False)

    assert "still holds fragments" in remove_depot().stderr
    assert run_exnode("depot", "drain", "--host", host, cwd=mount).stdout == f"{name} is draining\n"
    wait_until(lambda: "stop it first" in remove_depot().stderr, 30, "the depot is empty", 0.2)
    cluster.kill_processes([find_process(cluster, name)])
    wait_until(lambda: remove_depot().returncode == 0, 30, "the depot is removed", 0.2)

    assert name not in [depot["name"] for depot in wait_for_health(cluster, "ok")["depots"]]
    verify_files(cluster, [path], MIB)
