"""NW4: each paused mount that waits for a commit intent stalls the other writers in turn."""

import multiprocessing
import os
import time

import pytest

from small_cluster import create_small_cluster, get_pids, resume_processes, suspend_processes
from support import measure_seconds, start_workers

MOUNT_COUNT = 12


@pytest.mark.scale
@pytest.mark.parametrize("paused_count", [MOUNT_COUNT - 1, pytest.param(1, id="control")])
def test_paused_mounts_stall_writer_once(cluster, paused_count):
    mounts = create_small_cluster(cluster, mount_count=MOUNT_COUNT)
    (mounts[0] / "file").write_bytes(b"first")
    all_pids = get_pids(cluster)
    pids = [all_pids[f"mount{index + 1}"] for index in range(paused_count)]
    is_stopped = multiprocessing.Event()

    def overwrite_file(index):
        descriptor = os.open(mounts[index] / "file", os.O_WRONLY | os.O_DSYNC)
        durations = []
        while not is_stopped.is_set():
            durations.append(measure_seconds(os.pwrite, descriptor, b"other", 0))
        return max(durations)

    wait_for_writers = start_workers(overwrite_file, MOUNT_COUNT)
    for _ in range(5):
        time.sleep(1.5)
        suspend_processes(*pids)
        time.sleep(5)
        resume_processes(*pids)
    is_stopped.set()
    stall_seconds = wait_for_writers()[0]
    assert stall_seconds < 3, f"a write on the running mount took {stall_seconds=:.1f}"
