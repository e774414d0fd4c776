"""NL6: entry invalidations that wait for directory locks must not stop other invalidations."""

import mmap
import os
import time

import pytest

from names.test_serialized_lookups import kill_majority_of_shard_1, start_cluster, start_process
from support import call_with_timeout, check_precondition, create_directory_on_shard


def block_invalidations(cluster, directory_names):
    """In each directory, one lookup waits for shard 1, and then another mount removes a file."""
    observer, writer = cluster.mounts
    for name in directory_names:
        os.mknod(observer / name / "file")
    kill_majority_of_shard_1(cluster)
    processes = [start_process("stat", observer / name / "child") for name in directory_names]
    time.sleep(3)
    check_precondition(all(process.poll() is None for process in processes), "a stat has ended")
    for name in directory_names:
        os.stat(observer / name / "file")
        os.unlink(writer / name / "file")


@pytest.mark.scale
@pytest.mark.parametrize("directory_count", [pytest.param(150, id="all_threads"),
                                             pytest.param(60, id="control")])
def test_write_on_available_shard_completes(cluster, directory_count):
    available_name, _ = start_cluster(cluster)
    names = [f"{available_name}/{index}" for index in range(directory_count)]
    for name in names:
        directory = create_directory_on_shard(cluster.mounts[1], name, 0)
        create_directory_on_shard(directory, "child", 1)
    observer_path, writer_path = (mount / available_name / "file" for mount in cluster.mounts)
    mapping = mmap.mmap(os.open(observer_path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    block_invalidations(cluster, names)
    check_precondition(mapping[:] == b"content", "the mapping has the wrong content")
    byte_count = call_with_timeout(
        lambda: os.write(os.open(writer_path, os.O_WRONLY | os.O_SYNC), b"CONTENT"), 15)
    assert (byte_count, mapping[:]) == (7, b"CONTENT"), "the write waits, or is not visible"
