"""A read of a short file that another mount overwrites and extends."""

import os
import time
from concurrent.futures import ProcessPoolExecutor

from support import make_depot_option

DURATION_SECONDS = 15
READER_COUNT = 4


def read_versions(path):
    versions = set()
    deadline = time.monotonic() + DURATION_SECONDS
    with open(path, "rb", buffering=0) as file:
        while time.monotonic() < deadline:
            versions.add(os.pread(file.fileno(), 512, 0))
            time.sleep(0.002)
    return versions


def test_read_returns_bytes_and_size_of_one_version(cluster):
    """Version N of the file is N bytes of value N."""
    cluster.create("--no-throttle", make_depot_option(ssd=3), mount_count=2)
    writer_path, reader_path = (mount / "file" for mount in cluster.mounts)
    writer_path.touch()
    with ProcessPoolExecutor(READER_COUNT) as executor:
        readers = [executor.submit(read_versions, reader_path) for _ in range(READER_COUNT)]
        with open(writer_path, "wb", buffering=0) as file:
            while not all(reader.done() for reader in readers):
                file.truncate(0)
                for size in range(1, 251):
                    os.pwrite(file.fileno(), bytes([size]) * size, 0)
                    os.fsync(file.fileno())
    versions = set().union(*(reader.result() for reader in readers)) - {b""}
    assert len(versions) > 10
    assert [(len(data), data[0]) for data in versions if data != data[:1] * data[0]] == []
