"""The append-only flag, applied to bytes that the mount has buffered but not committed."""

import contextlib
import fcntl
import mmap
import os

import pytest

from support import (USER_ID, capture_error, create_file, find_read_error, known_bug,
                     make_depot_option, run_command)

SAVED_RECORD = b"saved record\n"
BUFFERED_RECORD = b"buffered record\n"


def create_append_only_file(cluster):
    cluster.create("--no-throttle", "--depot-capacity=256MiB", "--migrators=1",
                   make_depot_option(3), mount_count=2)
    path = create_file(cluster.mounts[0] / "audit.log", SAVED_RECORD, USER_ID)
    run_command("chattr", "+a", path)
    return path


def overwrite_range(path, offset, content):
    """Clears O_APPEND on a new handle and writes at `offset`. Linux refuses the first step."""
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    if capture_error(fcntl.fcntl, descriptor, fcntl.F_SETFL, 0) is None:
        capture_error(os.pwrite, descriptor, content, offset)
    return descriptor


@known_bug("DR3")
@pytest.mark.parametrize("has_overwrite", [pytest.param(True, id="overwrite"),
                                           pytest.param(False, id="control")])
def test_refused_overwrite_spares_other_handle(cluster, has_overwrite):
    """A forbidden write fails by itself, and does not discard the appends of another handle."""
    path = create_append_only_file(cluster)
    logger = os.open(path, os.O_WRONLY | os.O_APPEND)
    if has_overwrite:
        second_handle = overwrite_range(path, 0, b"x")
    write_error = capture_error(os.write, logger, BUFFERED_RECORD)
    fsync_error = capture_error(os.fsync, logger)
    if has_overwrite:
        capture_error(os.close, second_handle)
    capture_error(os.close, logger)
    content = (cluster.mounts[1] / path.name).read_bytes()
    assert (write_error, fsync_error, content) == (None, None, SAVED_RECORD + BUFFERED_RECORD), (
        f"write_error={write_error}, fsync_error={fsync_error}, content={content!r}")


@known_bug("DR3")
@pytest.mark.parametrize("method", ["pwrite", "mmap", "control_immutable"])
def test_forbidden_change_is_not_readable(cluster, method):
    """After a forbidden change of an append-only file, a reader gets the saved bytes."""
    path = create_append_only_file(cluster)
    if method == "control_immutable":
        run_command("chattr", "-a", "+i", path)
    with contextlib.suppress(PermissionError):
        if method == "pwrite":
            overwrite_range(path, 0, b"XXXXX")
        else:
            mapping = mmap.mmap(os.open(path, os.O_RDWR | os.O_APPEND), len(SAVED_RECORD))
            mapping[:5] = b"XXXXX"
    read_error = find_read_error(path, SAVED_RECORD)
    assert read_error is None, f"read_error={read_error}"
