"""K55: large reads across a block that is corrupt in every copy."""

import errno
import os

import pytest

from support import KIB, MIB, make_content, make_depot_option

BLOCK_SIZE = 4 * KIB
CORRUPT_OFFSET = 100 * BLOCK_SIZE
READ_SIZE = 64 * KIB


def read_with_sendfile(descriptor, size, offset):
    with open(os.memfd_create("output"), "rb") as output:
        return os.pread(output.fileno(), os.sendfile(output.fileno(), descriptor, offset, size), 0)


@pytest.mark.parametrize("read_range", [os.pread, read_with_sendfile])
def test_read_of_corrupt_range_gives_eio_or_correct_prefix(cluster, read_range):
    cluster.create("--no-throttle", "--migrators=0", make_depot_option(3), mount_count=2)
    content = make_content("file", MIB)
    (cluster.mounts[0] / "file").write_bytes(content)
    segment, = cluster.query_json("show", "file")["segments"]
    for fragment in segment["fragments"]:
        directory = cluster.get_data_directory(fragment["depot"]) / "allocations"
        with open(directory / f"{fragment['allocation']:016x}", "r+b") as file:
            file.seek(file.read().index(content[CORRUPT_OFFSET:][:BLOCK_SIZE]))
            file.write(bytes(BLOCK_SIZE))

    descriptor = os.open(cluster.mounts[1] / "file", os.O_RDONLY)
    for distance in (READ_SIZE - 1, READ_SIZE // 2, BLOCK_SIZE + 1, 0):
        offset = CORRUPT_OFFSET - distance
        try:
            result = read_range(descriptor, READ_SIZE, offset)
        except OSError as error:
            assert error.errno == errno.EIO
        else:
            assert 0 < len(result) <= distance, f"{len(result)} bytes at {offset=}"
            assert result == content[offset:][:len(result)], f"wrong bytes at {offset=}"
    for offset in (CORRUPT_OFFSET - READ_SIZE, CORRUPT_OFFSET + BLOCK_SIZE):
        assert os.pread(descriptor, READ_SIZE, offset) == content[offset:][:READ_SIZE]
