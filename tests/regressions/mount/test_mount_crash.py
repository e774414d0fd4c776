"""The callers of a mount whose process crashes."""

import multiprocessing
import os
import signal
import time

import pytest

from support import TIMEOUT_EXIT_CODE, capture_error, make_depot_option, run_command, wait_until


def truncate_until_error(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    while capture_error(os.ftruncate, descriptor, 4096) is None:
        pass


@pytest.mark.parametrize("signal_number", [signal.SIGABRT, signal.SIGQUIT],
                         ids=["SIGABRT", "SIGQUIT"])
def test_calls_fail_after_crash(cluster, signal_number):
    """After the mount process crashes beside its watchdog, calls fail instead of blocking."""
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    processes = [multiprocessing.Process(target=truncate_until_error, daemon=True,
                                         args=(cluster.mounts[0] / "file",)) for _ in range(4)]
    for process in processes:
        process.start()
    assert wait_until((cluster.mounts[0] / "file").exists, 20)
    time.sleep(1)
    os.kill(cluster.get_processes()["mount0"]["pid"], signal_number)
    have_exited = wait_until(lambda: not any(process.is_alive() for process in processes), 20)
    result = run_command("stat", "--file-system", cluster.mounts[0], timeout=10, check=False)
    is_statfs_blocked = result.returncode == TIMEOUT_EXIT_CODE
    assert have_exited and not is_statfs_blocked, (
        f"have_exited={have_exited}, is_statfs_blocked={is_statfs_blocked}")
    assert wait_until(lambda: not cluster.get_processes()["mount0"]["running"], 20)
    cluster.start_process("mount0")
    assert os.listdir(cluster.mounts[0]) == ["file"]
