"""An RWF_APPEND write must not replace other mounts' records, however late its request arrives."""

import mmap
import multiprocessing
import os
import signal
import time

import pytest

from small_cluster import suspend_mount
from support import check_precondition, make_depot_option, start_workers

OTHER_RECORD, OWN_RECORD = b"o" * 16, b"m" * 16


@pytest.mark.parametrize("append_count", [pytest.param(300, id="300_appends"),
                                          pytest.param(100, id="control")])
def test_append_from_slow_mapping_keeps_synced_records(cluster, append_count):
    """The record's buffer is a mapping whose page fault waits for a paused mount."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(ssd=3),
                   mount_count=3, lease_seconds=60)
    mount, other_mount, source_mount = cluster.mounts
    (other_mount / "source").write_bytes(OWN_RECORD)
    (other_mount / "log").touch()
    source_pid = cluster.get_processes()["mount2"]["pid"]
    barrier = multiprocessing.Barrier(2, timeout=30)

    def append_own_record(_):
        source = mmap.mmap(os.open(source_mount / "source", os.O_RDONLY), 0, prot=mmap.PROT_READ)
        descriptor = os.open(mount / "log", os.O_RDWR)
        barrier.wait()
        barrier.wait()
        written_count = os.pwritev(descriptor, [source], 0, os.RWF_APPEND)
        os.fsync(descriptor)
        return written_count

    collect_results = start_workers(append_own_record, 1)
    barrier.wait()
    suspend_mount(source_pid)
    barrier.wait()
    time.sleep(0.2)
    start_time = time.monotonic()
    descriptor = os.open(other_mount / "log", os.O_WRONLY | os.O_APPEND)
    for _ in range(append_count):
        os.write(descriptor, OTHER_RECORD)
        os.fsync(descriptor)
    pause_seconds = time.monotonic() - start_time
    os.kill(source_pid, signal.SIGCONT)
    check_precondition(collect_results() == [len(OWN_RECORD)], "the append was short")
    content = (other_mount / "log").read_bytes()
    assert content == append_count * OTHER_RECORD + OWN_RECORD, (
        f"{content.count(OTHER_RECORD)} of {append_count} synced records remain; "
        f"own_offset={content.find(OWN_RECORD)}, pause_seconds={pause_seconds:.1f}")
