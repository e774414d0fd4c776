"""TG5: cached copies on a nearly empty `ssd` tier whose depots restart together."""

import time

import pytest

from support import MIB, check_precondition, make_depot_option, wait_until, write_files
from tiers import create_policy_directory, get_cached_copy, list_depots


@pytest.mark.parametrize("restarted_count", [
    pytest.param(6, id="all_depots"),
    pytest.param(1, id="control_one_depot"),
])
def test_copies_outlast_short_outage(cluster, restarted_count):
    """A copy stays, or is made again, if `ssd` is 9% full and no depot is lost."""
    cluster.create("--no-throttle", "--depot-capacity=64MiB", "--meta-shards=1",
                   make_depot_option(6, 9), lease_seconds=120)
    directory = create_policy_directory(cluster, "cold", "capacity")
    write_files(directory / "file", 1, 36 * MIB)
    path = directory / "file0"
    cluster.run_exnode("prefetch", path, "--wait")
    check_precondition(
        wait_until(lambda: sum(depot["used_bytes"] for depot in list_depots(cluster, tier="ssd"))
                   >= 36 * MIB, 30), "`status` does not show the copies after 30 s")
    cluster.stop_processes(*(f"ssd-{index}" for index in range(restarted_count)))
    time.sleep(5)
    cluster.start_all()
    assert wait_until(lambda: get_cached_copy(cluster, path)["complete"], 20), (
        f"cached_copy={get_cached_copy(cluster, path)} 20 s after the restart")
