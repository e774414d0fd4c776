"""SC7: the CPU time with which a shard deletes a snapshot that holds many removed files."""

import os
import time
from pathlib import Path

import pytest

from many_mounts import create_cluster, list_role_processes, list_threads
from support import check_precondition, run_workers, wait_until

WORKER_COUNT, BASELINE_FILE_COUNT = 8, 8000
MAX_COST_RATIO = 2.5


def wait_for_idle_shard(cluster):
    """Returns the CPU seconds of the apply thread, once it has been idle for 1 s."""
    pid = list_role_processes(cluster, "meta")[0]["pid"]
    task = next(path for path in (Path(f"/proc/{pid}/task/{tid}") for tid in list_threads(pid))
                if (path / "comm").read_text().startswith("apply"))

    def read_apply_seconds():
        return int((task / "schedstat").read_text().split()[0]) / 1e9

    def is_idle():
        initial_seconds = read_apply_seconds()
        time.sleep(1)
        return read_apply_seconds() - initial_seconds < 0.02

    check_precondition(wait_until(is_idle, 90, interval=0), "the apply thread ran for over 90 s")
    return read_apply_seconds()


def measure_sweep(cluster, name, file_count):
    """Returns the apply thread's CPU microseconds for each file of the deleted snapshot."""
    def change_files(function, index):
        directory = cluster.mounts[index % 2] / f"{name}-{index}"
        directory.mkdir(exist_ok=True)
        for number in range(file_count // WORKER_COUNT):
            function(directory / str(number))

    run_workers(lambda index: change_files(os.mknod, index), WORKER_COUNT)
    cluster.run_exnode("snapshot", "create", name)
    run_workers(lambda index: change_files(os.unlink, index), WORKER_COUNT)
    wait_for_idle_shard(cluster)
    # This flushes the write buffer, as hours of other changes would.
    cluster.stop_processes("meta0")
    cluster.start_process("meta0")
    cluster.run_exnode("snapshot", "list")
    initial_seconds = wait_for_idle_shard(cluster)
    cluster.run_exnode("snapshot", "delete", name)
    time.sleep(1)
    return round((wait_for_idle_shard(cluster) - initial_seconds) / file_count * 1e6)


@pytest.mark.scale
@pytest.mark.parametrize("file_count", [pytest.param(80000, id="ten_times_the_files"),
                                        pytest.param(BASELINE_FILE_COUNT, id="control_same_count")])
def test_sweep_time_is_linear(cluster, file_count):
    """The cost of each file does not depend on how many files the sweep has already erased."""
    create_cluster(cluster, 2, "--meta-nodes=1", "--meta-shards=1")
    baseline_microseconds = measure_sweep(cluster, "baseline", BASELINE_FILE_COUNT)
    microseconds = measure_sweep(cluster, "measured", file_count)
    summary = f"{baseline_microseconds=}, {microseconds=}, {file_count=}"
    print(summary)
    assert microseconds <= MAX_COST_RATIO * baseline_microseconds, summary
