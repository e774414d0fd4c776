"""TG7: a rule moves a file to an `ssd` tier that holds only cached copies."""

import pytest

from support import MIB, check_precondition, make_depot_option, wait_until, write_files
from tiers import apply_rules, create_policy_directory, list_depots

RULES = """
scan_interval = "1s"

[[rule]]
name = "hot"
pattern = "hot*"
policy = "mirror"
"""


@pytest.mark.parametrize("has_copies", [
    pytest.param(True, id="copies"),
    pytest.param(False, id="control_no_copies"),
])
def test_copies_yield_their_space_to_promotion(cluster, has_copies):
    """Copies use only space that files leave, so they defer no move to `ssd`."""
    cluster.create("--no-throttle", "--depot-capacity=64MiB", "--meta-shards=1",
                   make_depot_option(4, 9))
    cached_directory = create_policy_directory(cluster, "cached", "capacity")
    write_files(cached_directory / "file", 3, 64 * MIB)
    path = create_policy_directory(cluster, "other", "capacity") / "hot"
    path.write_bytes(bytes(range(256)) * (20 * MIB // 256))
    cluster.run_exnode("policy", "unset", path)
    if has_copies:
        cluster.run_exnode("prefetch", cached_directory, "--recursive", "--wait")
        check_precondition(
            wait_until(lambda: sum(row["used_bytes"] for row in list_depots(cluster, tier="ssd"))
                       >= 192 * MIB, 30), "`status` does not show the copies after 30 s")
    apply_rules(cluster, RULES)
    assert wait_until(lambda: cluster.query_json("show", path)["policy"] == "mirror", 30), (
        cluster.run_exnode("rules", "status").stdout)
