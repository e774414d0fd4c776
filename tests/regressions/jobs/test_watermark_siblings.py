"""The promotion of a large file, and two watermarks."""

import os
import time

import pytest

from slow_migration import create_slow_cluster, get_used_percent
from support import MIB, check_precondition, make_depot_option, wait_until

WATERMARK = '\n[[watermark]]\ntier = "{}"\nhigh = "{}%"\nlow = "{}%"\npolicy = "{}"\n'
PROMOTION_RULE = '\n[[rule]]\nname = "hot"\naccessed_within = "2 days"\npolicy = "mirror"\n'


def apply_rules(cluster, text):
    path = cluster.directory / "rules.toml"
    path.write_text('scan_interval = "1s"' + text)
    cluster.run_exnode("rules", "apply", path)


@pytest.mark.parametrize("shard_count", [12, 1], ids=["twelve_shards", "control"])
def test_file_that_fits_is_promoted(cluster, shard_count):
    """A rule promotes a file that takes 9% of an empty tier with high=85%."""
    cluster.create("--no-throttle", "--meta-shards", shard_count, "--depot-capacity=256MiB",
                   make_depot_option(ssd=4, capacity=9))
    cluster.run_exnode("policy", "set", ".", "capacity")
    cluster.run_exnode("policy", "unset", ".")
    (cluster.mounts[0] / "file").write_bytes(os.urandom(30 * MIB))
    apply_rules(cluster, PROMOTION_RULE + WATERMARK.format("ssd", 85, 70, "capacity"))
    is_promoted = wait_until(lambda: cluster.query_json("show", "file")["policy"] == "mirror", 15)
    assert is_promoted, (f"ssd is {get_used_percent(cluster, 'ssd')}% full; "
                         f"delays={cluster.query_json('rules', 'status')['delays']}")


@pytest.mark.hard_timeout(600)  # For the set-up; each later step has its own timeout.
@pytest.mark.parametrize("capacity_high", [2, 90], ids=["capacity_eviction", "control"])
def test_eviction_does_not_delay_other_watermark(cluster, capacity_high):
    """The watermark of ssd acts within 20 s while that of capacity slowly evicts files."""
    def get_evicted_count(index):
        return cluster.query_json("rules", "status")["watermarks"][index]["moved"]["files"]

    create_slow_cluster(cluster)
    apply_rules(cluster, WATERMARK.format("ssd", 50, 30, "capacity")
                + WATERMARK.format("capacity", capacity_high, 0.1, "archive"))
    if capacity_high == 2:
        check_precondition(wait_until(lambda: get_evicted_count(1) > 16000, 30), "no backlog")
    time.sleep(1)
    for index in range(60):
        (cluster.mounts[0] / f"file{index}").write_bytes(os.urandom(4 * MIB))
    is_evicting = wait_until(lambda: get_evicted_count(0) > 0, 20)
    status = cluster.query_json("rules", "status")
    assert is_evicting, (f"ssd is {get_used_percent(cluster, 'ssd')}% full with high=50%; "
                         f"backlog={status['backlog']}, delays={status['delays']}")
