"""A killed process's write must not replace what another mount saves after that process's exit."""

import os
import signal
import time
from pathlib import Path

import pytest

from small_cluster import add_setting
from support import MIB, check_precondition, make_depot_option, run_command

BLOCK_COUNT = 96
MARKER = b"successor"


def run_writer(cluster, interface):
    """The writer is faster than its tier, so its WRITE requests wait for dirty memory.

    Returns its exit code, and a descriptor of the file on another mount.
    """
    cluster.create("--no-throttle", "--depot-capacity=256MiB", make_depot_option(ssd=3),
                   mount_count=2)
    add_setting(cluster, "mount0", "dirty_limit = '32MiB'")
    for index in range(3):
        add_setting(cluster, f"ssd-{index}", "bandwidth_limit = '20MB/s'")
    program = cluster.directory / "ring_overwrite"
    run_command("gcc", "-o", program, Path(__file__).with_name("ring_overwrite.c"))
    descriptor = os.open(cluster.mounts[1] / "file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, (BLOCK_COUNT + 1) * MIB)
    result = run_command(program, cluster.mounts[0] / "file", interface, check=False)
    return result.returncode, descriptor


def test_execve_with_queued_writes_returns(cluster):
    """Its FLUSH must not wait for a write whose handler inspects the thread, and so waits too."""
    assert run_writer(cluster, "execve")[0] == 0


@pytest.mark.parametrize("interface", [pytest.param("ring", id="io_uring"), "registered",
                                       pytest.param("aio", id="control")])
def test_successor_keeps_synced_bytes(cluster, interface):
    exit_code, descriptor = run_writer(cluster, interface)
    check_precondition(exit_code == -signal.SIGKILL, f"{exit_code=}")

    os.lockf(descriptor, os.F_LOCK, 0)
    offsets = range(0, BLOCK_COUNT * MIB, MIB)
    for offset in offsets:
        os.pwrite(descriptor, MARKER, offset)
    os.fsync(descriptor)
    time.sleep(12)
    lost_count = sum(os.pread(descriptor, len(MARKER), offset) != MARKER for offset in offsets)
    assert lost_count == 0, f"{lost_count} of {BLOCK_COUNT} synced writes were replaced"
