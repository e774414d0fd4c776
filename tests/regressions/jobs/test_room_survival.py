"""A policy that was created with --survive-room-loss, after its tier has grown."""

import collections

import pytest

from support import (KIB, check_precondition, create_directory, find_read_error, format_result,
                     make_content, make_depot_option, wait_until)

FILE_SIZE = 512 * KIB
FILE_COUNT = 24


def list_room_depots(cluster, room):
    return [name for name, process in cluster.get_processes().items()
            if process["role"] == "depot" and process["room"] == room]


def wait_for_health(cluster):
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", 60),
                       "health is not ok within 60 s")


def is_rebuild_complete(cluster, lost_depot_count):
    status = cluster.query_json("status")
    states = collections.Counter(depot["state"] for depot in status["depots"])
    return states["lost"] == lost_depot_count and status["degraded_segments"] == 0


@pytest.mark.parametrize("room_options", [
    pytest.param([], id="without_rooms_option"), pytest.param(["--rooms", 2], id="control")])
def test_policy_survives_room_after_growth(cluster, room_options):
    """Files of a --survive-room-loss policy are readable without room a, or it is refused."""
    cluster.create("--no-throttle", "--depot-capacity", "128MiB", make_depot_option(4),
                   mount_count=2)
    creation = cluster.run_exnode("policy", "create", "safe", "--copies", 3, "--tier", "ssd",
                                  "--survive-room-loss", *room_options, check=False)
    check_precondition(creation.returncode == 0, format_result(creation))
    directory = create_directory(cluster.mounts[0] / "data")
    cluster.run_exnode("policy", "set", directory, "safe")
    contents = {directory / str(index): make_content(index, FILE_SIZE)
                for index in range(FILE_COUNT)}
    for path, content in contents.items():
        path.write_bytes(content)

    # One depot joins room a. Room b is then away for over 1.5 lease periods, and returns intact.
    cluster.start_all(make_depot_option(5))
    wait_for_health(cluster)
    room_b_depots = list_room_depots(cluster, "b")
    cluster.stop_processes(*room_b_depots)
    wait_until(lambda: is_rebuild_complete(cluster, len(room_b_depots)), 20)
    cluster.start_all()
    wait_for_health(cluster)

    cluster.kill_by_name(*list_room_depots(cluster, "a"))
    for path, content in contents.items():
        error = find_read_error(cluster.mounts[1] / "data" / path.name, content)
        assert error is None, (
            f"read of {path.name} without room a: {error}; fsck has lost_segments="
            f"{cluster.query_json('fsck')['lost_segments']}")
