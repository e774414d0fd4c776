"""A user's write must not change a file that is setuid root and keep that bit."""

import multiprocessing
import os
import stat
import struct

import pytest

from support import (USER_ID, check_precondition, create_file, make_depot_option, start_workers,
                     switch_user)

OLD_CONTENT, NEW_CONTENT = b"reviewed", b"replaced"


@pytest.mark.parametrize("root_mount_index", [pytest.param(1, id="other_mount"),
                                              pytest.param(0, id="control")])
def test_setuid_file_keeps_content_that_root_has_read(cluster, root_mount_index):
    """Root takes a user's file over, makes it setuid, and only then checks its content."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(ssd=3),
                   mount_count=2)
    path = create_file(cluster.mounts[root_mount_index] / "program", OLD_CONTENT, USER_ID)
    barrier = multiprocessing.Barrier(2, timeout=30)

    def overwrite_file(_):
        switch_user(USER_ID)
        descriptor = os.open(cluster.mounts[0] / "program", os.O_WRONLY)
        os.write(descriptor, NEW_CONTENT)
        barrier.wait()
        barrier.wait()
        try:
            os.close(descriptor)
        except OSError:
            pass  # Refusing the write is a correct outcome.

    wait_for_worker = start_workers(overwrite_file, 1)
    barrier.wait()
    os.chown(path, 0, 0)
    path.chmod(0o4755)
    checked_content = path.read_bytes()
    check_precondition(path.stat().st_mode & stat.S_ISUID, "chmod did not set the bit")
    barrier.wait()
    wait_for_worker()
    content, status = path.read_bytes(), path.stat()
    assert content == checked_content or not status.st_mode & stat.S_ISUID, (
        f"{checked_content} became {content} with mode={status.st_mode:o}, uid={status.st_uid}")


@pytest.mark.parametrize("root_mount_index", [pytest.param(1, id="other_mount"),
                                              pytest.param(0, id="control")])
def test_capability_lasts_only_if_it_follows_write(cluster, root_mount_index):
    """On the writer's own mount, the write is saved before the capability is set."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(ssd=3),
                   mount_count=2)
    path = create_file(cluster.mounts[root_mount_index] / "program", OLD_CONTENT, USER_ID)
    descriptor = os.open(cluster.mounts[0] / "program", os.O_WRONLY)
    os.seteuid(USER_ID)
    os.write(descriptor, NEW_CONTENT)
    os.seteuid(0)
    os.setxattr(path, "security.capability", struct.pack("<5I", 0x02000001, 1 << 7, 0, 0, 0))
    checked_content = path.read_bytes()
    os.close(descriptor)
    assert path.read_bytes() == NEW_CONTENT
    assert ("security.capability" in os.listxattr(path)) == (checked_content == NEW_CONTENT)
