"""packaging/mount.exnode on a mount point that already has another view of the file system."""

import hashlib
import os
from pathlib import Path

import pytest

from support import (SOURCE_DIRECTORY, check_precondition, create_directory, make_depot_option,
                     run_command)


def mount_snapshot(cluster, mount_point, snapshot_name):
    script = SOURCE_DIRECTORY / "packaging/mount.exnode"
    return run_command("env", f"PATH={cluster.binary.parent}:{os.environ['PATH']}",
                       f"EXNODE_MOUNT_LOG={cluster.directory}/mount.log", "sh", script,
                       cluster.get_config_path("mount0"), mount_point,
                       "-o", f"snapshot={snapshot_name}", check=False)


@pytest.mark.parametrize("is_occupied", [pytest.param(True, id="earlier_snapshot"),
                                         pytest.param(False, id="control")])
def test_successful_mount_shows_named_snapshot(cluster, is_occupied):
    """If `mount -o snapshot=NAME` succeeds, the mount point shows that snapshot."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--migrators=0", "--meta-nodes=1",
                   make_depot_option(3))
    for name in ("monday", "tuesday"):
        (cluster.mounts[0] / "file").write_text(name)
        cluster.run_exnode("snapshot", "create", name)
    mount_point = create_directory(cluster.directory / "backup-source")
    digest = hashlib.sha256(f"{mount_point}\n".encode()).hexdigest()[:32]
    try:
        if is_occupied:
            result = mount_snapshot(cluster, mount_point, "monday")
            check_precondition(result.returncode == 0, f"cannot mount 'monday': {result.stderr}")
        result = mount_snapshot(cluster, mount_point, "tuesday")
    finally:
        Path(f"/run/exnode-mount-{digest}.lock").unlink(missing_ok=True)
    check_precondition(is_occupied or result.returncode == 0, f"cannot mount: {result.stderr}")
    content = (mount_point / "file").read_text()
    assert result.returncode != 0 or content == "tuesday", f"exit_code=0, content={content!r}"
