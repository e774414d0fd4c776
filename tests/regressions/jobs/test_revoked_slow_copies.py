"""A copy that is slow because of its source, and so equally slow on every migrator."""

import itertools
import re

import pytest

from support import KIB, MIB, make_content, make_depot_option, wait_until
from tiers import apply_rules

CAPACITY_NAMES = [f"capacity-{index}" for index in range(9)]
TIMEOUT_SECONDS = 300


def is_archived(cluster, path):
    segments = cluster.query_json("show", path)["segments"]
    return all(segment["policy"] == "archive" for segment in segments)


def describe_revocations(cluster):
    return f"{cluster.read_logs('migrator*').count('the claim was abandoned')} copies were revoked"


@pytest.mark.hard_timeout(600)
def test_rule_moves_file_from_slow_tier(cluster):
    """A rule's copy of 12 MiB, which takes 16 s, ends although the rule also moves new files."""
    cluster.create("--no-throttle", "--meta-shards=1", "--migrators=2", "--depot-capacity=256MiB",
                   make_depot_option(ssd=3, capacity=9, archive=14))
    slow_path = cluster.mounts[0] / "slow"
    slow_path.write_bytes(make_content("slow", 12 * MIB))
    cluster.run_exnode("migrate", slow_path, "--policy=capacity", "--wait")
    cluster.stop()
    for name in CAPACITY_NAMES:
        path = cluster.get_config_path(name)
        path.write_text(re.sub(r"pacing_state_file.*", "", path.read_text())
                        + "\nbackground_bandwidth = '100kB/s'\n")
    cluster.start_all()
    apply_rules(cluster, 'scan_interval = "1s"\n[[rule]]\nname = "cold"\n'
                         'unmodified_for = "1s"\npolicy = "archive"\n')
    indexes = itertools.count()

    def write_file_and_check():
        for index in itertools.islice(indexes, 2):
            (cluster.mounts[0] / f"new{index}").write_bytes(make_content(index, 4 * KIB))
        return is_archived(cluster, slow_path)

    wait_until(write_file_and_check, 5)
    cluster.run_exnode("policy", "unset", slow_path)
    is_moved = wait_until(write_file_and_check, TIMEOUT_SECONDS)
    assert is_moved, (f"the file has not moved after {TIMEOUT_SECONDS} s; "
                      f"{describe_revocations(cluster)}; {cluster.run_exnode('status').stdout}")
