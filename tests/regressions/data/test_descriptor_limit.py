"""Depots with a low limit on file descriptors."""

from support import (MIB, capture_error, find_read_error, make_content, make_depot_option,
                     set_descriptor_limit)

FILE_COUNT, FILE_SIZE = 150, 4 * MIB  # Each file has its own segment.


def test_depots_serve_with_low_descriptor_limit(cluster):
    """Depots with an RLIMIT_NOFILE of 256 serve more allocations than they can keep open."""
    set_descriptor_limit(256)
    cluster.create("--no-throttle", make_depot_option(ssd=3), mount_count=2)
    for index in range(FILE_COUNT):
        path = cluster.mounts[0] / f"file{index}"
        error = capture_error(path.write_bytes, make_content(index, FILE_SIZE))
        assert error is None, f"write of file{index}: {error}"
    for index in range(FILE_COUNT):
        error = find_read_error(cluster.mounts[1] / f"file{index}", make_content(index, FILE_SIZE))
        assert error is None, f"read of file{index}: {error}"
