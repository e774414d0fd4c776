"""TG3: a watermark on a tier whose free space is on depots that no new segment can use."""

import re
import time

import pytest

from support import MIB, capture_error, make_depot_option, wait_until, write_files
from tiers import apply_rules, create_policy_directory, list_depots, stop_depots_for_maintenance

# The watermark of the example in docs/rules.md.
RULES = """
[[watermark]]
tier = "ssd"
high = "85%"
low = "70%"
policy = "capacity"
"""


@pytest.mark.parametrize("maintenance", [
    pytest.param(("--host", "ssd-5"), id="one_host"),
    pytest.param(("--room", "b"), id="one_room"),
    pytest.param(None, id="control_no_outage"),
])
def test_watermark_evicts_before_writes_fail(cluster, maintenance):
    """Writes succeed while the tier holds files that its watermark may evict."""
    cluster.create("--no-throttle", "--depot-capacity=96MiB", "--meta-shards=1",
                   make_depot_option(6, 18))
    apply_rules(cluster, RULES)
    # The tier is at 60% before a room's maintenance, and at 5% before a host's.
    write_files(cluster.mounts[0] / "old", 10 if maintenance and "--host" in maintenance else 115,
                MIB)
    if maintenance:
        stop_depots_for_maintenance(cluster, *maintenance)
    for index in range(170):
        error = capture_error(write_files, cluster.mounts[0] / f"new{index}-", 1, MIB)
        if error:
            break
        time.sleep(0.03)
    used_mib = {depot["name"]: depot["used_bytes"] // MIB
                for depot in list_depots(cluster, tier="ssd")}
    assert error is None, (f"file {index}: {error}; used_mib={used_mib}; "
                           f"{cluster.run_exnode('rules', 'status').stdout}")


def create_wide_directory(cluster):
    """Its four copies need the one small depot, which is full while the tier is at a third."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--meta-shards=1",
                   make_depot_option(4, 9))
    path = cluster.get_config_path("ssd-3")
    path.write_text(re.sub(r"(?m)^capacity.*$", "", path.read_text()))
    cluster.add_setting(["ssd-3"], "capacity = '32MiB'")
    cluster.run_exnode("policy", "create", "wide", "--copies", 4, "--tier", "ssd")
    apply_rules(cluster, RULES)
    return create_policy_directory(cluster, "wide", "wide")


def test_watermark_evicts_for_a_wider_policy_that_no_rule_names(cluster):
    directory = create_wide_directory(cluster)
    cluster.run_exnode("policy", "unset", directory)
    assert capture_error(write_files, directory / "file", 48, MIB) is None


def test_fill_stops_counting_a_policy_that_no_eviction_helps(cluster):
    """QR5. The files have an explicit policy, so none may be evicted."""
    def get_fill_percent():
        return int(re.search(r"tier ssd at (\d+)", cluster.run_exnode("rules", "status").stdout)[1])

    directory = create_wide_directory(cluster)
    assert capture_error(write_files, directory / "file", 48, MIB) == "ENOSPC"
    assert wait_until(lambda: get_fill_percent() < 70, 60), f"{get_fill_percent()=}"
