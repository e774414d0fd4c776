"""The new `exnode` command on a mount of release 1fbb2f0, as on every host during an upgrade."""

import pytest

from backups import (create_released_cluster, list_names, upgrade_processes,
                     wait_for_format_version, wait_until_healthy)
from support import (MIB, USER_ID, create_directory, format_result, make_depot_option,
                     run_command)

RELEASED_VERSION = 3


def upgrade_metadata_nodes(cluster):
    for name in list_names(cluster, "meta"):
        upgrade_processes(cluster, name)
        wait_until_healthy(cluster)
    wait_for_format_version(cluster)


@pytest.mark.upgrade
@pytest.mark.parametrize("upgraded_roles", [
    pytest.param({"meta"}, id="old_mount"),
    pytest.param({"meta", "mount"}, id="control_new_mount"),
    pytest.param(set(), id="control_old_metadata"),
])
def test_usage_and_quota_work_during_rolling_upgrade(cluster, upgraded_roles):
    """Commands of 1fbb2f0 keep working between the upgrade of the metadata and of the mounts."""
    create_released_cluster(cluster, RELEASED_VERSION, "--no-throttle", "--depot-capacity=128MiB",
                            make_depot_option(3))
    if "meta" in upgraded_roles:
        upgrade_metadata_nodes(cluster)
    if "mount" in upgraded_roles:
        upgrade_processes(cluster, "mount0")
    (cluster.mounts[0] / "file").write_bytes(bytes(MIB))
    commands = [("usage",), ("quota", "set", "--user", USER_ID, "--bytes", "1GiB"),
                ("quota", "list"), ("quota", "remove", "--user", USER_ID)]
    results = {command: cluster.run_exnode(*command, check=False) for command in commands}
    failures = {command: format_result(result) for command, result in results.items()
                if result.returncode != 0}
    assert failures == {}


@pytest.mark.upgrade
@pytest.mark.parametrize("is_metadata_upgraded", [
    pytest.param(False, id="old_metadata"),
    pytest.param(True, id="control_new_metadata"),
])
def test_tier_quota_is_refused_or_enforced(cluster, is_metadata_upgraded):
    create_released_cluster(cluster, RELEASED_VERSION, "--no-throttle", "--depot-capacity=128MiB",
                            make_depot_option(3))
    if is_metadata_upgraded:
        upgrade_metadata_nodes(cluster)
    upgrade_processes(cluster, "mount0")
    home = create_directory(cluster.mounts[0] / "home", USER_ID)
    result = cluster.run_exnode("quota", "set", "--user", USER_ID, "--tier", "ssd",
                                "--bytes", "4MiB", check=False)
    if result.returncode != 0:
        return
    write_result = run_command("dd", "if=/dev/zero", f"of={home}/file", "bs=1M", "count=32",
                               "conv=fsync", user=USER_ID, check=False)
    assert write_result.returncode != 0, cluster.run_exnode("quota", "list").stdout
