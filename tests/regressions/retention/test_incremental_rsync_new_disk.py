"""NT16: `packaging/incremental-rsync` with a target whose disk has been replaced."""

import os

import pytest

from support import SOURCE_DIRECTORY, make_depot_option, run_command


@pytest.mark.parametrize("names", [pytest.param(["lost+found"], id="new_ext4_disk"),
                                   pytest.param([], id="control")])
def test_successful_run_leaves_complete_copy(cluster, names):
    def run_incremental_rsync(check):
        return run_command("env", f"PATH={cluster.binary.parent}:{os.environ['PATH']}",
                           SOURCE_DIRECTORY / "packaging/incremental-rsync", cluster.mounts[0],
                           target, cluster.directory / "cursor", check=check)

    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    target = cluster.directory / "target"
    (cluster.mounts[0] / "file").touch()
    run_incremental_rsync(check=True)
    run_incremental_rsync(check=True)
    target.rename(cluster.directory / "old-disk")
    target.mkdir()
    for name in names:
        (target / name).mkdir()
    result = run_incremental_rsync(check=False)
    assert result.returncode != 0 or (target / "file").exists(), f"names={os.listdir(target)}"
