"""TG4: rules and a file that has a `CachedFile` record, but whose copy a write has dropped."""

import os
import time

import pytest

from support import MIB, check_precondition, make_depot_option, wait_until
from tiers import apply_rules, create_policy_directory, get_cached_copy

COOLING_RULES = """
keep_copy_for = "1h"
scan_interval = "1s"
min_residence = "0"

[[rule]]
name = "fresh"
modified_within = "6s"
policy = "mirror"

[[rule]]
name = "cold"
unmodified_for = "6s"
policy = "capacity"
"""
CACHING_RULES = """
scan_interval = "1s"

[[rule]]
name = "cached"
cache_for = "1h"
"""
EARLIER_COPY_CASES = [pytest.param(True, id="earlier_copy"),
                      pytest.param(False, id="control_no_earlier_copy")]


def create_cluster(cluster):
    cluster.create("--no-throttle", "--depot-capacity=256MiB", "--meta-shards=1",
                   make_depot_option(4, 9))


def read_and_show(cluster, path):
    with path.open("rb") as file:
        file.read(4096)
    return cluster.query_json("show", path)


def has_complete_copy(description):
    return bool(description["cached_copy"]) and description["cached_copy"]["complete"]


@pytest.mark.parametrize("has_earlier_copy", EARLIER_COPY_CASES)
def test_cooling_waits_for_complete_copy(cluster, has_earlier_copy):
    """N11: a file that is being read leaves `ssd` only once its copy is complete."""
    create_cluster(cluster)
    apply_rules(cluster, COOLING_RULES)
    path = cluster.mounts[0] / "file"
    if has_earlier_copy:
        path.write_bytes(os.urandom(8 * MIB))
        check_precondition(
            wait_until(lambda: read_and_show(cluster, path)["policy"] == "capacity", 20),
            "the first version was not cooled within 20 s")
    path.write_bytes(os.urandom(8 * MIB))

    def is_on_ssd():
        description = read_and_show(cluster, path)
        return (description["policy"], description["migration"]) == ("mirror", "complete")

    check_precondition(wait_until(is_on_ssd, 4), "the file is not on `mirror` 4 s after its write")
    # Without migrators no copy can be completed, which makes the order of the two steps visible.
    cluster.stop_processes("migrator0", "migrator1")
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        description = read_and_show(cluster, path)
        assert description["policy"] == "mirror" or has_complete_copy(description), (
            f"policy={description['policy']}, cached_copy={description['cached_copy']}")
        time.sleep(0.1)


@pytest.mark.parametrize("has_earlier_copy", EARLIER_COPY_CASES)
def test_cache_for_copies_rewritten_file(cluster, has_earlier_copy):
    """N10: a matching file has a copy in the pass after a read."""
    create_cluster(cluster)
    path = create_policy_directory(cluster, "cold", "capacity") / "file"
    path.write_bytes(os.urandom(6 * MIB))
    if has_earlier_copy:
        cluster.run_exnode("prefetch", path, "--wait")
    path.write_bytes(os.urandom(6 * MIB))
    apply_rules(cluster, CACHING_RULES)
    assert wait_until(lambda: has_complete_copy(read_and_show(cluster, path)), 20), (
        f"cached_copy={get_cached_copy(cluster, path)} after 20 s of reads")
