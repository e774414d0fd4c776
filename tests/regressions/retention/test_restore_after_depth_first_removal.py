"""QO5: a tree that one `rm` process has removed returns whole."""

import pytest

from support import make_depot_option, run_command


@pytest.mark.parametrize("script", [
    pytest.param("find tree -depth -exec rm -rf {} +", id="find_depth"),
    pytest.param("rm -rf tree/* tree", id="contents_first"),
    pytest.param("rm -rf tree", id="control"),
])
def test_restore_returns_all_that_one_process_has_removed(cluster, script):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    mount = cluster.mounts[0]
    cluster.run_exnode("trash", "enable", ".")
    run_command("sh", "-ec", "mkdir -p tree/a/b; touch tree/x tree/a/y tree/a/b/z", cwd=mount)
    expected_paths = sorted(mount.rglob("*"))
    run_command("sh", "-ec", script, cwd=mount)
    result = cluster.run_exnode("trash", "restore", "tree")
    assert sorted(mount.rglob("*")) == expected_paths, result.stdout + result.stderr
