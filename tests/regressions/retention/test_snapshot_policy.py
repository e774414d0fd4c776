"""The policy of bytes that only a snapshot holds."""

import os

import pytest

from support import MIB, check_precondition, known_bug, make_content, make_depot_option, wait_until


def overwrite_range(path, offset, content):
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, content, offset)
    os.close(descriptor)


def get_snapshot_bytes_by_tier(cluster):
    rows = cluster.query_json("usage")["usage"]
    tiers = next(row["tiers"] for row in rows if row["name"] == "(snapshots)")
    return {tier: usage["bytes"] for tier, usage in tiers.items()}


@known_bug("DR7")
@pytest.mark.parametrize("has_later_write", [pytest.param(True, id="later_write"),
                                             pytest.param(False, id="control")])
def test_replaced_bytes_keep_their_policy(cluster, has_later_write):
    """Replaced bytes "keep the file's policy of the time when they were replaced"."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--migrators=1", "--meta-nodes=1",
                   make_depot_option(3, capacity=9))
    cluster.run_exnode("policy", "create", "single", "--copies=1", "--tier=ssd")
    cluster.run_exnode("policy", "set", ".", "capacity")
    path = cluster.mounts[0] / "dataset"
    path.write_bytes(make_content("original", 12 * MIB))
    cluster.run_exnode("snapshot", "create", "before")
    overwrite_range(path, 0, make_content("replacement", 6 * MIB))
    check_precondition(
        wait_until(lambda: get_snapshot_bytes_by_tier(cluster) == {"capacity": 6 * MIB}, 20),
        "the 6 MiB that were replaced under policy 'capacity' are not on tier 'capacity'")
    cluster.run_exnode("migrate", path, "--policy=single", "--wait")
    if has_later_write:
        overwrite_range(path, 10 * MIB, b"x")
    has_moved = wait_until(lambda: get_snapshot_bytes_by_tier(cluster).get("capacity", 0) == 0, 10)
    assert not has_moved, f"snapshot_bytes_by_tier={get_snapshot_bytes_by_tier(cluster)}"
