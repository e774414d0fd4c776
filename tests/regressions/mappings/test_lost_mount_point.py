"""Open files of a mount that its configured path no longer leads to."""

import os
import socket

import pytest

from mappings.test_asynchronous_io import write_through_ring
from support import MIB, create_directory, make_depot_option, run_command, wait_until

pytestmark = pytest.mark.parametrize("has_block_device", [True, False], ids=["fuseblk", "fuse"])


def start_cluster(cluster, has_block_device):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    if not has_block_device:
        cluster.stop_processes("mount0")
        run_command("setarch", "--uname-2.6", cluster.binary, "cluster", "start",
                    cluster.directory, "mount0")


@pytest.mark.parametrize("trigger", ["lazy_unmount", "bind_mount"])
def test_open_file_follows_a_truncation(cluster, has_block_device, trigger):
    start_cluster(cluster, has_block_device)
    directory = create_directory(cluster.mounts[0] / "volume")
    if trigger == "bind_mount":
        run_command("mount", "--bind", directory, create_directory(cluster.directory / "bind"))
        run_command("umount", cluster.mounts[0])
        directory = cluster.directory / "bind"
    other_path = cluster.mounts[1] / "volume/file"
    other_path.write_bytes(b"o" * 4 * MIB)
    descriptor = os.open(directory / "file", os.O_RDWR)
    if trigger == "lazy_unmount":
        run_command("umount", "--lazy", cluster.mounts[0])
    os.truncate(other_path, 5000)
    assert write_through_ring(descriptor, b"AAAA", os.RWF_APPEND) == 4
    assert os.sendfile(os.memfd_create("copy"), descriptor, 0, 4 * MIB) == 5004
    assert other_path.read_bytes() == b"o" * 5000 + b"AAAA"
    os.close(descriptor)
    if trigger == "bind_mount":
        run_command("umount", directory)
    assert wait_until(lambda: not cluster.get_processes()["mount0"]["running"], 30)


def test_open_file_follows_a_truncation_after_a_remount(cluster, has_block_device):
    start_cluster(cluster, has_block_device)
    other_path = cluster.mounts[1] / "file"
    other_path.write_bytes(b"o" * 4 * MIB)
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDONLY)
    run_command("mount", "--internal-only", "--options", "remount,ro", cluster.mounts[0])
    run_command("umount", "--lazy", cluster.mounts[0])
    # The mount cannot reach the file through a descriptor that is in transit.
    sender, receiver = socket.socketpair()
    socket.send_fds(sender, [b"x"], [descriptor])
    os.close(descriptor)
    os.truncate(other_path, 5000)
    descriptor, = socket.recv_fds(receiver, 1, 1)[1]
    size = run_command("stat", "--cached=always", "--dereference", "--format=%s",
                       f"/proc/{os.getpid()}/fd/{descriptor}").stdout
    assert int(size) == 5000
    assert os.sendfile(os.memfd_create("copy"), descriptor, 0, 4 * MIB) == 5000
