"""The effect that `exnode maintenance start` prints beside another declared outage."""

import pytest

from backups import wait_until_healthy
from support import check_precondition, make_depot_option, wait_until


def preview_room_outage(cluster, room):
    return cluster.query_json("maintenance", "start", "--room", room, "--for", "1h", "--dry-run")


@pytest.mark.parametrize("is_first_room_down", [
    pytest.param(False, id="first_room_declared"),
    pytest.param(True, id="control_first_room_down"),
])
def test_preview_counts_metadata_nodes_of_all_declared_rooms(cluster, is_first_room_down):
    """Rooms a and b hold two of each shard's three replicas, so no shard keeps a majority."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(6))
    wait_until_healthy(cluster)
    rooms = {node["name"]: node["room"] for node in cluster.query_json("status")["meta_nodes"]}
    check_precondition(rooms == {"meta0": "a", "meta1": "b", "meta2": "c"}, f"rooms={rooms}")
    cluster.run_exnode("maintenance", "start", "--room", "a", "--for", "1h")
    if is_first_room_down:
        cluster.stop_processes("meta0")
        check_precondition(wait_until(lambda: "down" in [
            node["state"] for node in cluster.query_json("status")["meta_nodes"]], 20),
            "status does not report meta0 as down")
    preview = preview_room_outage(cluster, "b")
    assert preview["unavailable_shards"] == [0, 1, 2, 3], preview


@pytest.mark.parametrize("is_room_down", [
    pytest.param(True, id="room_down"),
    pytest.param(False, id="control_room_running"),
])
def test_preview_lists_policy_that_a_declared_outage_has_made_unwritable(cluster, is_room_down):
    """Two depots remain for `mirror`, also when `start` is repeated to extend the window."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(4))
    wait_until_healthy(cluster)
    cluster.run_exnode("maintenance", "start", "--room", "b", "--for", "1h")
    if is_room_down:
        cluster.stop_processes("ssd-1", "ssd-3")
        check_precondition(wait_until(lambda: cluster.get_health() == "critical", 20),
                           "status does not report that writes fail")
    preview = preview_room_outage(cluster, "b")
    assert preview["unwritable_policies"] == ["mirror"], preview
