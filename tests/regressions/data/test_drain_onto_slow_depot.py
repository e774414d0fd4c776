"""NC4: a drain stops while the only depot that can take a fragment is slow."""

import pytest

from harness.faults import stutter_processes
from support import MIB, make_depot_option, wait_until, write_files


@pytest.mark.parametrize("depot_count", [4, 5], ids=["only_target", "control"])
def test_drain_uses_slow_depot_without_alternative(cluster, depot_count):
    """ssd-3 runs for a tenth of the time, and stays up."""
    cluster.create("--no-throttle", "--meta-shards=1", "--depot-capacity=128MiB", "--migrators=1",
                   make_depot_option(ssd=depot_count))
    write_files(cluster.mounts[0] / "file", 96, MIB)

    def get_used_bytes():
        depots = cluster.query_json("status", "--depots")["depots"]
        return next(depot["used_bytes"] for depot in depots if depot["name"] == "ssd-0")

    cluster.add_setting(["migrator0"], "worker_count = 2")
    with stutter_processes(cluster.list_processes(name="ssd-3")):
        cluster.run_exnode("depot", "drain", "ssd-0")
        wait_until(lambda: get_used_bytes() == 0, 60, interval=1)
        assert get_used_bytes() == 0, cluster.run_exnode("status", check=False).stdout
