"""Policies from `exnode policy create` that depend on rooms."""

import time

import pytest

from support import (MIB, capture_error, check_precondition, find_read_error, make_content,
                     make_depot_option, wait_until)


def list_room_depots(cluster, room):
    return [depot["name"] for depot in cluster.query_json("status")["depots"]
            if depot["room"] == room]


@pytest.mark.parametrize("added_depot_count", [1, 0], ids=["added_depot", "control"])
def test_room_tolerance_outlasts_tier_growth(cluster, added_depot_count):
    """Files of a `--survive-room-loss` policy survive a room's depots after the tier has grown."""
    cluster.create("--no-throttle", make_depot_option(ssd=3, archive=2))
    cluster.run_exnode("policy", "create", "safe", "--copies", 2, "--tier", "archive",
                       "--survive-room-loss")
    cluster.start_all(make_depot_option(ssd=3, archive=2 + added_depot_count))
    time.sleep(3)

    contents = {cluster.mounts[0] / f"file{index}": make_content(index, MIB)
                for index in range(30)}
    for path, content in contents.items():
        path.write_bytes(content)
        cluster.run_exnode("migrate", path, "--policy", "safe", "--wait")
    health = cluster.get_health()

    cluster.kill_by_name(*list_room_depots(cluster, "a"))
    check_precondition(wait_until(lambda: cluster.get_health() != "ok", 20), "no depot is down")
    time.sleep(3)
    unreadable_paths = [path for path in contents
                        if not cluster.query_json("show", path)["readable"]]
    unreadable_count = len(unreadable_paths)
    assert unreadable_count == 0, (
        f"{unreadable_count} of {len(contents)} files are unreadable without room a, although the "
        f"health was {health!r}; a read gives "
        f"{find_read_error(unreadable_paths[0], contents[unreadable_paths[0]])}")


@pytest.mark.parametrize("room_count", [3, 2], ids=["three_of_two_rooms", "control"])
def test_placeable_policy_accepts_short_writes(cluster, room_count):
    """If `policy create` accepts a policy as placeable, a write of under a stripe succeeds."""
    cluster.create("--no-throttle", make_depot_option(ssd=6))
    cluster.run_exnode("policy", "create", "spread", "--coding", "2+2", "--tier", "ssd",
                       "--rooms", room_count)
    cluster.run_exnode("policy", "set", ".", "spread")

    error = capture_error((cluster.mounts[0] / "file").write_bytes, b"content")
    is_placeable = cluster.query_json("policy", "explain", "spread")["placeable"]
    assert error is None or not is_placeable, (
        f"the write gave {error}, but {is_placeable=} and health={cluster.get_health()!r}")
