"""NT9: packaging/mount.exnode with a snapshot whose name has been used again."""

import hashlib
import os
from pathlib import Path

import pytest

from support import (SOURCE_DIRECTORY, check_precondition, create_directory, make_depot_option,
                     run_command)


def mount_snapshot(cluster, mount_point):
    return run_command("env", f"PATH={cluster.binary.parent}:{os.environ['PATH']}",
                       f"EXNODE_MOUNT_LOG={cluster.directory}/mount.log", "sh",
                       SOURCE_DIRECTORY / "packaging/mount.exnode",
                       cluster.get_config_path("mount0"), mount_point, "-o", "snapshot=nightly",
                       check=False)


@pytest.mark.parametrize("is_occupied", [pytest.param(True, id="earlier_snapshot"),
                                         pytest.param(False, id="control")])
def test_successful_mount_shows_current_snapshot(cluster, is_occupied):
    """If `mount -o snapshot=NAME` succeeds, it does not show a deleted snapshot of that name."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    (cluster.mounts[0] / "file").write_text("monday")
    cluster.run_exnode("snapshot", "create", "nightly")
    mount_point = create_directory(cluster.directory / "backup-source")
    digest = hashlib.sha256(f"{mount_point}\n".encode()).hexdigest()[:32]
    try:
        if is_occupied:
            check_precondition(mount_snapshot(cluster, mount_point).returncode == 0, "no mount")
            run_command("cat", mount_point / "file")
        cluster.run_exnode("snapshot", "delete", "nightly")
        (cluster.mounts[0] / "file").write_text("tuesday")
        cluster.run_exnode("snapshot", "create", "nightly")
        result = mount_snapshot(cluster, mount_point)
    finally:
        Path(f"/run/exnode-mount-{digest}.lock").unlink(missing_ok=True)
    check_precondition(is_occupied or result.returncode == 0, f"cannot mount: {result.stderr}")
    content = run_command("cat", mount_point / "file", check=False).stdout
    assert result.returncode != 0 or content == "tuesday", f"{content=}"
