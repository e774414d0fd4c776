"""VC5: a call that saves mapped stores must fail if the mount has discarded them."""

import ctypes
import fcntl
import mmap
import os

import pytest

from small_cluster import create_small_cluster
from support import capture_error, libc, run_command

OLD_CONTENT, NEW_CONTENT = b"saved", b"OTHER"


def store_bytes(descriptor):
    """Maps without the mmap module, which would duplicate and close `descriptor`."""
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, len(NEW_CONTENT), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED,
                        descriptor, ctypes.c_long(0))
    assert ctypes.string_at(address, len(OLD_CONTENT)) == OLD_CONTENT
    ctypes.memmove(address, NEW_CONTENT, len(NEW_CONTENT))
    libc.munmap(ctypes.c_void_p(address), len(NEW_CONTENT))


def release_lock(descriptor):
    fcntl.lockf(descriptor, fcntl.LOCK_UN)


def sync_file_system(descriptor):
    if libc.syncfs(descriptor) != 0:
        raise OSError(ctypes.get_errno(), "syncfs failed")


def sync_other_handle(descriptor):
    os.fsync(os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY))


@pytest.mark.parametrize("flag, expected_result", [("-a", (None, NEW_CONTENT)),
                                                   ("+a", ("EPERM", OLD_CONTENT))],
                         ids=["control", "append_only"])
def test_stores_to_append_only_file(cluster, flag, expected_result):
    mounts = create_small_cluster(cluster)
    for save in sync_file_system, os.close, release_lock, sync_other_handle:
        path, other_path = (mount / save.__name__ for mount in mounts)
        path.write_bytes(OLD_CONTENT)
        run_command("chattr", flag, path)
        descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        store_bytes(descriptor)
        assert (capture_error(save, descriptor), other_path.read_bytes()) == expected_result, save
