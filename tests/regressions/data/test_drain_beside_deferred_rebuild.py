"""NC3: a drain never ends while the rebuild of a lost room waits for space."""

import pytest

from support import MIB, check_precondition, make_depot_option, wait_until, write_files


@pytest.mark.parametrize("is_room_lost", [True, False], ids=["lost_room", "control"])
def test_drain_reaches_zero_bytes(cluster, is_room_lost):
    """Room a is about 70% full, so its other five depots have space for the drained fragments."""
    cluster.create("--no-throttle", "--meta-shards=1", "--depot-capacity=32MiB",
                   make_depot_option(ssd=12))
    write_files(cluster.mounts[0] / "file", 70, MIB)
    if not is_room_lost:  # The same outage, but its depots never become lost.
        cluster.run_exnode("maintenance", "start", "--room=b", "--for=1h")
    cluster.kill_processes(cluster.list_processes(role="depot", room="b"))
    expected_text = "still tolerate a failure waits" if is_room_lost else "lack a fragment"
    check_precondition(
        wait_until(lambda: expected_text in cluster.run_exnode("status", check=False).stdout, 40),
        f"status lacks {expected_text=}")
    name = cluster.list_processes(role="depot", room="a")[0]["name"]
    cluster.run_exnode("depot", "drain", name)

    def get_used_bytes():
        depots = cluster.query_json("status", "--depots")["depots"]
        return next(depot["used_bytes"] for depot in depots if depot["name"] == name)

    wait_until(lambda: get_used_bytes() == 0, 30)
    assert get_used_bytes() == 0, cluster.run_exnode("status", "--depots", check=False).stdout
