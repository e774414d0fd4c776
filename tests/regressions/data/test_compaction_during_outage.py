"""NC1: compaction fills the remaining room while the other one is down for maintenance."""

import ctypes

import pytest

from support import (KIB, MIB, capture_error, check_precondition, libc, make_depot_option,
                     wait_until, write_files)

FILE_SIZE = 97 * MIB
PUNCH_HOLE_KEEP_SIZE = 3


@pytest.mark.parametrize("has_dead_bytes", [True, False], ids=["dead_bytes", "control"])
def test_compaction_leaves_space_for_writes(cluster, has_dead_bytes):
    """The tier is 77% full, a quarter of its bytes are dead, and no client writes meanwhile."""
    cluster.create("--no-throttle", "--meta-shards=1", "--depot-capacity=64MiB",
                   make_depot_option(ssd=6))
    mount = cluster.mounts[0]
    write_files(mount / "file", 1, FILE_SIZE)
    with open(mount / "file0", "r+b") as file:
        for offset in range(0, FILE_SIZE * has_dead_bytes, 256 * KIB):
            result = libc.fallocate(file.fileno(), PUNCH_HOLE_KEEP_SIZE, ctypes.c_int64(offset),
                                    ctypes.c_int64(64 * KIB))
            check_precondition(result == 0, f"cannot punch a hole at {offset=}")
    cluster.run_exnode("maintenance", "start", "--room=b", "--for=1h")
    cluster.kill_processes(cluster.list_processes(role="depot", room="b"))
    wait_until(lambda: "writes fail" in cluster.run_exnode("status", check=False).stdout, 50, 1)
    assert capture_error(write_files, mount / "new", 1, 4 * MIB) is None
