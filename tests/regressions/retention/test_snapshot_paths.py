"""Paths and figures of a snapshot, after the live tree has changed."""

import pytest

from support import (MIB, USER_ID, capture_error, check_precondition, create_directory,
                     format_result, known_bug, make_depot_option, run_command)


@pytest.mark.parametrize("path, later_script", [
    pytest.param("current/output", "ln -sfn run2 current", id="link_changed"),
    pytest.param("run1/output", "rm -r run1; ln -s run2 run1", id="replaced_by_link"),
    pytest.param("run1/data/output", "chmod 644 run1", id="search_permission_lost"),
    pytest.param("current/output", "echo changed > run1/output", id="control"),
])
def test_restore_resolves_path_in_snapshot(cluster, path, later_script):
    """SU6: the links and permissions of the snapshot decide which file `path` names."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    home = create_directory(cluster.mounts[0] / "home", USER_ID)
    run_command("sh", "-ec", "mkdir -p run1/data run2; echo one | tee run1/output run1/data/output;"
                "echo two > run2/output; ln -s run1 current", user=USER_ID, cwd=home)
    cluster.run_exnode("snapshot", "create", "daily")
    run_command("sh", "-ec", later_script, user=USER_ID, cwd=home)
    result = cluster.run_exnode("snapshot", "restore", "daily", home / path, "--to", home / "copy",
                                user=USER_ID, check=False)
    assert result.returncode == 0, format_result(result)
    assert (home / "copy").read_text() == "one\n"


@known_bug("SU14")
@pytest.mark.parametrize("has_snapshot", [True, False], ids=["snapshot_holds_tier", "control"])
def test_status_names_snapshots_that_fill_a_tier(cluster, has_snapshot):
    """SU14: if deleting or migrating files frees nothing, the advice mentions the snapshots."""
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3))
    paths = [cluster.mounts[0] / f"f{index}" for index in range(6)]
    for path in paths:
        path.write_bytes(bytes(10 * MIB))
    if has_snapshot:
        cluster.run_exnode("snapshot", "create", "daily")
        for path in paths:
            path.unlink()
    error = capture_error((cluster.mounts[0] / "new").write_bytes, bytes(10 * MIB))
    check_precondition(error == "ENOSPC", f"the write gave {error}; expected ENOSPC")
    output = cluster.run_exnode("status", check=False).stdout
    assert ("snapshot" if has_snapshot else "delete files") in output, output
