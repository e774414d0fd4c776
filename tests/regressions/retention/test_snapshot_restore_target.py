"""NT1, NT2: the directory into which `snapshot restore` writes."""

import os

import pytest

from support import USER_ID, create_directory, format_result, make_depot_option, run_command


def create_cluster(cluster):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    return cluster.mounts[0]


@pytest.mark.parametrize("later_script", [
    pytest.param("rm -r work; ln -s ../system work", id="replaced_by_link"),
    pytest.param("rm work/job", id="control")])
def test_restore_follows_no_later_link(cluster, later_script):
    """NT1: a user cannot redirect root's restore into a directory that only root may write."""
    root = create_cluster(cluster)
    home, system = create_directory(root / "home", USER_ID), create_directory(root / "system")
    run_command("sh", "-ec", "mkdir work; echo content > work/job", user=USER_ID, cwd=home)
    cluster.run_exnode("snapshot", "create", "daily")
    run_command("sh", "-ec", later_script, user=USER_ID, cwd=home)
    result = cluster.run_exnode("snapshot", "restore", "daily", home / "work/job", check=False)
    assert os.listdir(system) == [], format_result(result)


@pytest.mark.parametrize("flag", [pytest.param("+a", id="append_only"),
                                  pytest.param("-a", id="control")])
def test_restore_into_append_only_directory(cluster, flag):
    """NT2: a directory that accepts new names gets the copy, and no irremovable partial name."""
    logs = create_directory(create_cluster(cluster) / "logs")
    (logs / "audit").write_text("content")
    cluster.run_exnode("snapshot", "create", "daily")
    run_command("chattr", flag, logs)
    result = cluster.run_exnode("snapshot", "restore", "daily", logs / "audit", "--to",
                                logs / "audit.old", check=False)
    assert sorted(os.listdir(logs)) == ["audit", "audit.old"], format_result(result)


def test_user_restores_into_append_only_home(cluster):
    """The owner of an append-only directory needs no right in the directory above."""
    home = create_directory(create_cluster(cluster) / "home", USER_ID)
    (home / "audit").write_text("content")
    cluster.run_exnode("snapshot", "create", "daily")
    run_command("chattr", "+a", home)
    result = cluster.run_exnode("snapshot", "restore", "daily", home / "audit", "--to",
                                home / "audit.old", user=USER_ID, check=False)
    assert sorted(os.listdir(home)) == ["audit", "audit.old"], format_result(result)
    for script in "rm audit.old", "mv audit .exnode-partial-0", \
                  "touch .exnode-partial-1; mv .exnode-partial-1 audit":
        result = run_command("sh", "-ec", script, user=USER_ID, cwd=home, check=False)
        assert "not permitted" in result.stderr, f"{script=}, {format_result(result)}"
