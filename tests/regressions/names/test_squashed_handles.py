"""Squashed root acts as user 65534, so a file handle must not bypass a private directory."""

import ctypes
import os
import struct

import pytest

from support import (USER_ID, capture_error, check_precondition, create_directory, create_file,
                     known_bug, libc, make_depot_option, run_command, wait_until)

FILEID_INO64_GEN = 0x81


def read_by_inode_number(mount, inode_number):
    """Returns the file's content, or None if open_by_handle_at fails."""
    handle = struct.pack("IiIII", 12, FILEID_INO64_GEN, *divmod(inode_number, 1 << 32), 0)
    descriptor = libc.open_by_handle_at(os.open(mount, os.O_RDONLY), ctypes.c_char_p(handle),
                                        os.O_RDONLY)
    return os.read(descriptor, 100) if descriptor >= 0 else None


@known_bug("CL4")
@pytest.mark.parametrize("has_owner_read", [pytest.param(True, id="cached_inode"),
                                            pytest.param(False, id="control")])
def test_handle_does_not_bypass_private_directory(cluster, has_owner_read):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(ssd=3),
                   mount_count=2)
    trusted_mount, squashed_mount = cluster.mounts
    home = create_directory(trusted_mount / "home", USER_ID)
    home.chmod(0o700)
    inode_number = create_file(home / "notes", b"private", USER_ID).stat().st_ino
    (trusted_mount / "probe").mkdir(0o700)  # A listing of `home` would cache the file's inode.
    cluster.run_exnode("client", "squash-root", "mount1")
    check_precondition(wait_until(lambda: capture_error(os.listdir, squashed_mount / "probe"), 30),
                       "root was not squashed within 30 s")
    if has_owner_read:
        run_command("cat", squashed_mount / "home/notes", user=USER_ID)
    assert read_by_inode_number(squashed_mount, inode_number) is None
