"""Daemons return the memory that they no longer use."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.scale_support import get_private_megabytes
from harness.cluster import wait_until
from harness.kernel import RELEASE


def test_idle_mount_returns_the_memory_of_its_writes(start_cluster):
    cluster = start_cluster("--no-throttle")
    mounts = cluster.list_processes(role="mount")
    with open(f"/proc/{mounts[0]['pid']}/maps") as maps:
        if "san.so" in maps.read():
            pytest.skip("a sanitizer replaces the allocator")
    initial_megabytes = get_private_megabytes(mounts)
    content = os.urandom(24 << 20)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda index: (cluster.mounts[0] / str(index)).write_bytes(content),
                          range(8)))
    wait_until(lambda: get_private_megabytes(mounts) < initial_megabytes + 25, 40,
               "the mount has returned its write buffers")


@pytest.mark.skipif(RELEASE < (6, 18), reason="needs FUSE_NOTIFY_PRUNE")
@pytest.mark.in_memory
def test_mount_forgets_the_files_that_another_deleted(cluster):
    file_count, max_retained_count = 5000, 4000
    directory, other_directory = (mount / "files" for mount in cluster.mounts)
    directory.mkdir()
    (directory / "closed").write_bytes(b"closed")
    with open(directory / "open", "w+b", buffering=0) as file, ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda index: os.mknod(directory / str(index)), range(file_count)))
        list(executor.map(lambda index: os.unlink(other_directory / str(index)), range(file_count)))
        wait_until(lambda: cluster.sum_metric("exnode_mount_evicted_inodes_total", name="mount0")
                   >= file_count - max_retained_count, 90, "the kernel has evicted the files", 1)
        (other_directory / "open").write_bytes(b"changed")
        assert file.read() == b"changed"
    assert (directory / "closed").read_bytes() == b"closed"
