"""NO8: `maintenance start` extends a window while a shard other than 0 has no majority."""

import time

import pytest

from support import check_precondition, format_result, make_depot_option


@pytest.mark.parametrize("stopped_count", [
    pytest.param(2, id="shard_unavailable"), pytest.param(1, id="control_shards_available")])
def test_window_can_be_extended(cluster, stopped_count):
    cluster.create("--no-throttle", "--meta-nodes=5", "--depot-capacity=128MiB",
                   make_depot_option(6))
    cluster.run_exnode("maintenance", "start", "--room", "b", "--for", "1h")
    names = [node["name"] for node in cluster.list_processes(role="meta")
             if 0 not in node["voter_of"]]
    cluster.stop_processes(*names[:stopped_count])
    time.sleep(3)  # The mount notices the outage.
    unavailable_shards = cluster.query_json("status")["unavailable_shards"]
    check_precondition(bool(unavailable_shards) == (stopped_count == 2), f"{unavailable_shards=}")
    result = cluster.run_exnode("maintenance", "start", "--room", "b", "--for", "8h",
                                check=False, timeout=30)
    window = cluster.query_json("status")["maintenance"][0]
    assert window["remaining_seconds"] > 3600, format_result(result)
