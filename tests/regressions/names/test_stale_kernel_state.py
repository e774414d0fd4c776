"""Answers that the kernel gives from its own state after another mount's change."""

import os
import re
import signal
import threading
import time

import pytest

from partitions import (DEFAULT_LEASE_SECONDS, enter_network_namespace, list_ports,
                        restart_with_source_address, start_partition)
from small_cluster import suspend_mount
from support import (MNT_DETACH, capture_error, check_precondition, create_directory, libc,
                     make_depot_option, run_command, wait_until)

ACL_NAME = "system.posix_acl_access"
KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))


def start_cluster(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    return cluster.mounts


def test_acl_of_path_descriptor_is_current_after_failover(cluster):
    paths = [mount / "file" for mount in start_cluster(cluster)]
    paths[0].touch()
    run_command("setfacl", "-m", "u:1:r", paths[0])
    descriptor_path = f"/proc/self/fd/{os.open(paths[1], os.O_PATH)}"
    os.getxattr(descriptor_path, ACL_NAME)
    cluster.kill_by_name(*(name for name, process in cluster.get_processes().items()
                           if 0 in process["leader_of"]))
    run_command("setfacl", "-m", "u:2:r", paths[0])
    assert os.getxattr(descriptor_path, ACL_NAME) == os.getxattr(paths[0], ACL_NAME)


@pytest.mark.xfail(reason="K22: the kernel caches ACLs without a timeout", strict=False)
def test_acl_of_path_descriptor_is_current_on_paused_mount(cluster):
    paths = [mount / "file" for mount in start_cluster(cluster)]
    paths[0].touch()
    run_command("setfacl", "-m", "u:1:r", paths[0])
    mount_pid = cluster.get_processes()["mount1"]["pid"]
    descriptor_path = f"/proc/self/fd/{os.open(paths[1], os.O_PATH)}"
    os.getxattr(descriptor_path, ACL_NAME)
    suspend_mount(mount_pid)
    run_command("setfacl", "-m", "u:2:r", paths[0])
    timer = threading.Timer(1, os.kill, (mount_pid, signal.SIGCONT))
    timer.start()
    acl = os.getxattr(descriptor_path, ACL_NAME)
    timer.join()
    assert acl == os.getxattr(paths[0], ACL_NAME)


@pytest.mark.xfail(reason="K22: the kernel caches ACLs without a timeout", strict=False)
def test_acl_of_path_descriptor_is_current_on_isolated_mount(cluster):
    enter_network_namespace()
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2,
                   lease_seconds=DEFAULT_LEASE_SECONDS)
    restart_with_source_address(cluster, "mount0")
    paths = [mount / "file" for mount in cluster.mounts]
    paths[1].touch()
    run_command("setfacl", "-m", "u:1:r", paths[1])
    descriptor_path = f"/proc/self/fd/{os.open(paths[0], os.O_PATH)}"
    acls = [os.getxattr(descriptor_path, ACL_NAME)]
    is_changed = threading.Event()

    def poll_acl():
        while not is_changed.wait(0.01):
            os.getxattr(descriptor_path, ACL_NAME)
        acls.append(os.getxattr(descriptor_path, ACL_NAME))

    poller = threading.Thread(target=poll_acl)
    poller.start()
    start_partition("mount0", list_ports(cluster, "meta"))
    run_command("setfacl", "-m", "u:2:r", paths[1])
    is_changed.set()
    poller.join(0.5)
    run_command("nft", "flush chain ip faults input")
    poller.join()
    assert acls[-1] == os.getxattr(paths[1], ACL_NAME)


def wait_for_deletion(mount):
    """Waits until the root is the only inode."""
    def count_inodes():
        status = os.statvfs(mount)
        return status.f_files - status.f_ffree

    check_precondition(wait_until(lambda: count_inodes() == 1, 30), "no deletion within 30 s")


def test_remotely_removed_directory_is_empty(cluster):
    remover, observer = start_cluster(cluster)
    os.chdir(create_directory(observer / "directory"))
    os.rmdir(remover / "directory")
    wait_for_deletion(remover)
    assert os.listdir() == []


def open_removed_file(cluster):
    """Returns an O_PATH descriptor of a file of 4 bytes that another mount has removed."""
    remover, observer = start_cluster(cluster)
    (remover / "file").write_bytes(b"text")
    descriptor = os.open(observer / "file", os.O_PATH)
    os.unlink(remover / "file")
    wait_for_deletion(remover)
    return descriptor


def test_path_descriptor_of_remotely_removed_file_has_status(cluster):
    status = os.fstat(open_removed_file(cluster))
    assert (status.st_nlink, status.st_size) == (0, 4)


@pytest.mark.xfail(reason="K23: the kernel does not report an O_PATH open", strict=True)
def test_path_descriptor_of_remotely_removed_file_can_be_reopened(cluster):
    assert capture_error(open, f"/proc/self/fd/{open_removed_file(cluster)}") is None


@pytest.mark.xfail(reason="K23: the kernel answers getcwd from its dentries", strict=False)
def test_getcwd_follows_remote_rename(cluster):
    mover, observer = start_cluster(cluster)
    os.chdir(create_directory(observer / "old"))
    os.rename(mover / "old", mover / "new")
    assert (capture_error(os.getcwd) or os.getcwd()) == f"{observer}/new"


def is_submount_kept(directory, action):
    """Returns whether a mount in `directory` is still attached after `action()`."""
    os.chdir(directory)
    os.mkdir("volume")
    check_precondition(libc.mount(b"none", b"volume", b"tmpfs", 0, None) == 0, "mount failed")
    action()
    return libc.umount2(b"volume", MNT_DETACH) == 0


@pytest.mark.parametrize("call", [
    pytest.param(os.stat, id="stat", marks=pytest.mark.xfail(
        KERNEL_VERSION < (7, 3), reason="N8: older kernels also invalidate a moved dentry",
        strict=False)),
    pytest.param(os.mkdir, id="mkdir", marks=pytest.mark.xfail(
        reason="N8: the dentry cannot move while its parent is locked", strict=False))])
def test_remote_rename_keeps_submount(cluster, call):
    mover, observer = start_cluster(cluster)

    def rename_directory():
        os.rename(mover / "old", mover / "new")
        capture_error(call, observer / "old")

    assert is_submount_kept(create_directory(observer / "old"), rename_directory)


def test_listing_of_reused_name_keeps_submount(cluster):
    mover, observer = start_cluster(cluster)

    def reuse_name():
        os.rename(mover / "old", mover / "new")
        os.mknod(mover / "old")
        time.sleep(1.5)  # A revoked name gets no lease for 1 s.
        os.listdir(observer)

    assert is_submount_kept(create_directory(observer / "old"), reuse_name)


@pytest.mark.parametrize("timeout", [20, pytest.param(0.01, marks=pytest.mark.xfail(
    reason="K25: access times are saved in the background", strict=False))])
def test_atime_follows_remote_read(cluster, timeout):
    reader, observer = (mount / "file" for mount in start_cluster(cluster))
    reader.write_bytes(b"text")
    os.utime(reader, (1, 1))
    observer.stat()
    reader.read_bytes()
    assert wait_until(lambda: observer.stat().st_atime > 1, timeout, 0.01)


@pytest.mark.xfail(reason="K25: the kernel computes the offset from its own size", strict=False)
def test_offset_after_append_is_end_of_record(cluster):
    first, second = (os.open(mount / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
                     for mount in start_cluster(cluster))
    os.write(first, b"first")
    offset = os.lseek(first, 0, os.SEEK_CUR)
    os.write(second, b"second")
    os.close(second)
    os.close(first)
    assert (cluster.mounts[0] / "log").read_bytes()[:offset].endswith(b"first")


def test_directory_mtime_follows_remote_creation(cluster):
    creator, observer = start_cluster(cluster)
    time.sleep(1.5)  # The observer's next record of the directory is a new one.
    observer.stat()
    (creator / "file").touch()
    assert observer.stat().st_mtime_ns == creator.stat().st_mtime_ns
