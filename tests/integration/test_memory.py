"""Daemons return the memory of a burst."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.scale_support import get_private_megabytes
from harness.cluster import wait_until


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
