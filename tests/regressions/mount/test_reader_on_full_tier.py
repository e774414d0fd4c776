"""A reader opens a file whose unsaved bytes its mount is about to lose."""

import os

from mount.test_syncfs import needs_write_back
from support import KIB, MIB, capture_error, make_depot_option


@needs_write_back
def test_only_handle_that_was_open_at_the_loss_fails_its_read(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=3), mount_count=2)
    for name in ("ssd-0", "ssd-1", "ssd-2"):
        cluster.replace_disk(name, "-t", "tmpfs", "-o", "size=64M", "tmpfs")
        capture_error((cluster.get_disk(name) / "other").write_bytes, bytes(64 * MIB))
    paths = [mount / "file" for mount in cluster.mounts]
    writer = os.open(paths[0], os.O_WRONLY | os.O_CREAT)
    local_reader, remote_reader = [os.open(path, os.O_RDONLY) for path in paths]
    os.write(writer, bytes(64 * KIB))
    os.fstat(local_reader)  # Waits until the write is lost.
    assert capture_error(os.read, local_reader, 1) == "ENOSPC"
    assert os.read(remote_reader, 1) == paths[0].read_bytes() == b""
    assert capture_error(os.close, writer) == "ENOSPC"
