"""The promotion of a large file, and two watermarks."""

import os
import re
import time

import pytest

from support import (MIB, check_precondition, create_directory, make_depot_option, run_workers,
                     wait_until)

WATERMARK = '\n[[watermark]]\ntier = "{}"\nhigh = "{}%"\nlow = "{}%"\npolicy = "{}"\n'
PROMOTION_RULE = '\n[[rule]]\nname = "hot"\naccessed_within = "2 days"\npolicy = "mirror"\n'


def apply_rules(cluster, text):
    path = cluster.directory / "rules.toml"
    path.write_text('scan_interval = "1s"' + text)
    cluster.run_exnode("rules", "apply", path)


def get_percent(cluster, name):
    tier = next(tier for tier in cluster.query_json("status")["tiers"] if tier["name"] == name)
    return round(100 * tier["used_bytes"] / (tier["used_bytes"] + tier["free_bytes"]))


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
    assert is_promoted, (f"ssd is {get_percent(cluster, 'ssd')}% full; "
                         f"delays={cluster.query_json('rules', 'status')['delays']}")


@pytest.mark.hard_timeout(600)  # For the set-up; each later step has its own timeout.
@pytest.mark.parametrize("capacity_high", [2, 90], ids=["capacity_eviction", "control"])
def test_eviction_does_not_delay_other_watermark(cluster, capacity_high):
    """The watermark of ssd acts within 20 s while that of capacity slowly evicts files."""
    cluster.create("--no-throttle", "--meta-shards=1", "--migrators=1", "--depot-capacity=256MiB",
                   make_depot_option(ssd=4, capacity=9, archive=14))
    directory = create_directory(cluster.mounts[0] / "old")

    def create_files(worker):
        for index in range(5000):
            (directory / f"{worker}-{index}").write_bytes(bytes(1000))

    def get_evicted_count(index):
        return cluster.query_json("rules", "status")["watermarks"][index]["moved"]["files"]

    run_workers(create_files, 8)
    cluster.run_exnode("migrate", "old", "--recursive", "--policy", "capacity", "--wait")
    cluster.run_exnode("policy", "unset", "old", "--recursive")
    # These settings make the copy of 40,000 files last as long as that of a large tree would.
    cluster.stop()
    settings = {f"archive-{index}": "background_bandwidth = '64kB/s'" for index in range(14)}
    for name, setting in {**settings, "migrator0": "worker_count = 1"}.items():
        path = cluster.get_config_path(name)
        path.write_text(re.sub(r"pacing_state_file.*", "", path.read_text()) + f"\n{setting}\n")
    cluster.start_all()
    check_precondition(wait_until(lambda: get_percent(cluster, "ssd") < 20, 30), "ssd is not empty")

    apply_rules(cluster, WATERMARK.format("ssd", 50, 30, "capacity")
                + WATERMARK.format("capacity", capacity_high, 0.1, "archive"))
    if capacity_high == 2:
        check_precondition(wait_until(lambda: get_evicted_count(1) > 16000, 30), "no backlog")
    time.sleep(1)
    for index in range(60):
        (cluster.mounts[0] / f"file{index}").write_bytes(os.urandom(4 * MIB))
    is_evicting = wait_until(lambda: get_evicted_count(0) > 0, 20)
    status = cluster.query_json("rules", "status")
    assert is_evicting, (f"ssd is {get_percent(cluster, 'ssd')}% full with high=50%; "
                         f"backlog={status['backlog']}, delays={status['delays']}")
