"""File handles outlive the kernel's inodes and the mount process, as an NFS server needs."""

import ctypes
import os
import struct
import time
from pathlib import Path

import pytest

from names.nfs_export import run_with_nfs_server
from names.test_stale_kernel_state import start_cluster
from support import capture_error, check_precondition, create_directory, libc, wait_until

AT_FDCWD = -100
MS_REMOUNT = 32
HANDLE_HEADER = struct.Struct("Ii")
MAX_HANDLE_SIZE = 128


def get_handle(path):
    handle = ctypes.create_string_buffer(HANDLE_HEADER.pack(MAX_HANDLE_SIZE, 0),
                                         HANDLE_HEADER.size + MAX_HANDLE_SIZE)
    result = libc.name_to_handle_at(AT_FDCWD, bytes(path), handle, ctypes.byref(ctypes.c_int()), 0)
    check_precondition(result == 0, f"name_to_handle_at of {path}: errno {ctypes.get_errno()}")
    return handle.raw


def make_handle(node_id):
    """Returns the handle that FUSE encodes for `node_id`."""
    return HANDLE_HEADER.pack(12, 0x81) + struct.pack("III", *divmod(node_id, 1 << 32), 0)


def open_handle(mount, handle, flags=os.O_RDONLY):
    root_descriptor = os.open(mount, os.O_RDONLY)
    descriptor = libc.open_by_handle_at(root_descriptor, handle, flags)
    os.close(root_descriptor)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), "open_by_handle_at failed")
    return descriptor


def evict_inodes(cluster, mount_index=0):
    """A remount evicts the unused inodes of one file system, as memory pressure would."""
    mount_point = bytes(cluster.mounts[mount_index])
    result = libc.mount(None, mount_point, None, ctypes.c_ulong(MS_REMOUNT), None)
    check_precondition(result == 0, f"the remount failed with errno {ctypes.get_errno()}")


def restart_mount(cluster):
    cluster.stop_processes("mount0")
    cluster.start_process("mount0")


def get_descriptor_path(descriptor):
    return Path(f"/proc/self/fd/{descriptor}").readlink()


@pytest.mark.parametrize("drop_inodes", [evict_inodes, restart_mount])
def test_handles_follow_renamed_files(cluster, drop_inodes):
    mount, other_mount = start_cluster(cluster)
    directory = mount / "a/b/c"
    directory.mkdir(parents=True)
    (directory / "file").write_text("content")
    (directory / "link").symlink_to("file")
    handles = {name: get_handle(directory / name) for name in ("file", "link", ".")}
    drop_inodes(cluster)
    (other_mount / "a/b").rename(create_directory(other_mount / "d") / "e")

    descriptor = open_handle(mount, handles["file"], os.O_RDWR)
    assert os.read(descriptor, 100) == b"content"
    os.write(descriptor, b" and more")
    os.fsync(descriptor)
    assert (other_mount / "d/e/c/file").read_text() == "content and more"
    (other_mount / "d/e/c/file").chmod(0o600)
    assert os.fstat(descriptor).st_mode & 0o777 == 0o600
    assert os.readlink("", dir_fd=open_handle(mount, handles["link"], os.O_PATH)) == "file"
    descriptor = open_handle(mount, handles["."])
    assert sorted(os.listdir(descriptor)) == ["file", "link"]
    assert get_descriptor_path(descriptor) == mount / "d/e/c"


def test_both_handles_of_a_directory_with_two_nodes_survive(cluster):
    mount, other_mount = start_cluster(cluster)
    old_path, new_path = (create_directory(mount / parent) / "directory" for parent in "ab")
    (create_directory(old_path) / "file").touch()
    handles = [get_handle(old_path)]
    descriptor = os.open(old_path, os.O_PATH)
    # Once its attributes have no timeout, a revocation does not move the directory's dentry.
    time.sleep(0.5)
    (other_mount / "a/directory").rename(other_mount / "b/directory")
    assert capture_error(new_path.mkdir) == "EEXIST"  # Its lookup gives the directory a new node.
    handles.append(get_handle(new_path))
    os.close(descriptor)
    check_precondition(handles[0] != handles[1], "the directory has got no second node")
    restart_mount(cluster)
    for handle in 2 * handles:
        new_path.stat()
        assert os.listdir(open_handle(mount, handle)) == ["file"]
        assert os.listdir(new_path) == ["file"]


def test_handles_of_removed_and_nonexistent_files_are_stale(cluster):
    mount, other_mount = start_cluster(cluster)
    create_directory(mount / "directory")
    for name in "file", "open_file", "kept_file":
        (mount / name).touch()
    handles = [get_handle(mount / name) for name in ("directory", "file", "open_file")]
    kept_inode = (mount / "kept_file").stat().st_ino
    handles += map(make_handle, [0, 1 << 47, 1000 << 48, 1 << 60, 1 << 60 | 1, 1 << 60 | kept_inode,
                                 15 << 60 | kept_inode, (1 << 64) - 2])
    evict_inodes(cluster)
    os.open(other_mount / "open_file", os.O_RDONLY)
    for name in "file", "open_file":
        (other_mount / name).unlink()
        (other_mount / name).touch()
    (other_mount / "directory").rmdir()
    errors = [capture_error(open_handle, mount, handle) for handle in handles]
    assert errors == ["ESTALE"] * len(handles)
    assert os.fstat(open_handle(mount, make_handle(kept_inode))).st_ino == kept_inode


def test_squashed_root_cannot_enter_private_directory_by_handle(cluster):
    other_mount, mount = start_cluster(cluster)
    (other_mount / "private").mkdir(0o700)
    (other_mount / "private/file").touch()
    handle = get_handle(other_mount / "private/file")
    cluster.run_exnode("client", "squash-root", "mount1")
    check_precondition(wait_until(lambda: capture_error(os.listdir, mount / "private"), 30),
                       "root was not squashed within 30 s")
    evict_inodes(cluster, 1)
    assert capture_error(open_handle, mount, handle) in ("EPERM", "ESTALE")


def test_nfs_handles_survive_eviction_and_restart(cluster):
    mount = start_cluster(cluster)[0]
    (mount / "a/b").mkdir(parents=True)
    (mount / "a/b/file").write_text("content")

    def check_handles(client, directory_handle, file_handle):
        assert client.read_file(file_handle) == b"content"
        assert client.look_up(directory_handle, "file") == file_handle

    def get_and_evict_handles(client):
        handles = [client.look_up(None, path) for path in ("export/a/b", "export/a/b/file")]
        evict_inodes(cluster)
        check_handles(client, *handles)
        return handles

    handles = run_with_nfs_server(cluster, get_and_evict_handles)
    os.open(mount, os.O_PATH)  # The next mount cannot get the device number of this one.
    restart_mount(cluster)
    run_with_nfs_server(cluster, lambda client: check_handles(client, *handles))
