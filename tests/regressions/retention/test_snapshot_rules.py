"""RT5: which rule applies to the bytes that only a snapshot holds."""

import time

import pytest

from support import (MIB, USER_ID, check_precondition, known_bug, make_depot_option, run_command,
                     wait_until)

RULES = """
scan_interval = "1s"

[[rule]]
name = "raw-data"
{condition}
policy = "archive"

[[rule]]
name = "default"
policy = "capacity"
"""


def get_tier_bytes(cluster):
    """Returns the stored bytes by tier."""
    return {tier["name"]: tier["used_bytes"] for tier in cluster.query_json("status")["tiers"]}


@known_bug("RT5")
@pytest.mark.parametrize("condition, removal", [
    pytest.param('directory = "/raw"', "rm -r raw/run", id="directory_removed"),
    pytest.param('directory = "/raw"', "mv raw/run moved; rm moved/file", id="directory_moved"),
    pytest.param(f"owner = {USER_ID}", "rm raw/run/file", id="owner_rule"),
    pytest.param('directory = "/raw"', "rm raw/run/file", id="control"),
])
def test_snapshot_bytes_keep_policy_of_their_rule(cluster, condition, removal):
    """Rules treat those bytes as a file with its name in the snapshot, so they stay on 10+4."""
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(5, 9, 16))
    root = cluster.mounts[0]
    run_command("sh", "-ec", f"mkdir -p raw/run; head -c {4 * MIB} /dev/urandom > raw/run/file; "
                             f"chown {USER_ID} raw/run/file", cwd=root)
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text(RULES.format(condition=condition))
    cluster.run_exnode("rules", "apply", rules_path)
    check_precondition(wait_until(lambda: get_tier_bytes(cluster)["archive"] > 4 * MIB, 30),
                       "the rule has not moved the file to tier archive")
    cluster.run_exnode("snapshot", "create", "daily")
    run_command("sh", "-ec", removal, cwd=root)
    if wait_until(lambda: get_tier_bytes(cluster)["capacity"] > 0, 15):
        time.sleep(6)
    tier_bytes = get_tier_bytes(cluster)
    assert tier_bytes["archive"] > 4 * MIB and tier_bytes["capacity"] == 0, f"used={tier_bytes}"
