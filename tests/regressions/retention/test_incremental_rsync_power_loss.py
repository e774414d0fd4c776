"""`packaging/incremental-rsync` stores its cursor only once the copy is durable."""

import fcntl
import os
import struct

from harness.cluster import FS_IOC_SHUTDOWN, SHUTDOWN_NO_LOG_FLUSH
from support import SOURCE_DIRECTORY, check_precondition, make_depot_option, run_command


def test_copy_is_complete_after_its_disk_has_lost_power(cluster):
    """CURSOR_FILE is on another disk than TARGET."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    mount, disk = cluster.mounts[0], cluster.directory / "disk"
    device = cluster.create_loop_device("target", "ext4")
    disk.mkdir()
    run_command("mount", device, disk)
    command = ("env", f"PATH={cluster.binary.parent}:{os.environ['PATH']}",
               SOURCE_DIRECTORY / "packaging/incremental-rsync", mount, disk / "target",
               cluster.directory / "cursor")
    (mount / "home").mkdir()
    (mount / "home/file").write_bytes(b"version 1")
    run_command(*command)
    run_command("sync", "--file-system", disk)
    (mount / "home/file").write_bytes(b"version 2")
    (mount / "home/new").write_bytes(b"new")
    run_command(*command)
    check_precondition(disk.is_mount(), f"{disk} is not a mount point")
    descriptor = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_NO_LOG_FLUSH))
    os.close(descriptor)
    run_command("umount", disk)
    run_command("mount", device, disk)
    run_command(*command)
    differences = run_command("diff", "-r", mount, disk / "target", check=False).stdout
    assert not differences, differences
