"""NM2: a lock cycle across shards is never detected if a waiter gets periodic signals."""

import fcntl
import multiprocessing
import os
import signal
import time

import pytest

from support import (capture_error, create_directory_on_shard, make_depot_option, start_workers,
                     wait_until)


@pytest.mark.parametrize("shards, timer_seconds", [
    pytest.param((1, 2), 1, id="timer"),
    pytest.param((1, 2), 0, id="control"),
    pytest.param((1, 1), 1, id="control_one_shard"),
])
def test_lock_cycle_with_interval_timer_gives_edeadlk(cluster, shards, timer_seconds):
    """The handler has SA_RESTART, so the kernel repeats F_SETLKW. C8 promises about 3 s."""
    cluster.create("--no-throttle", "--migrators=1", make_depot_option(ssd=3))
    paths = [create_directory_on_shard(cluster.mounts[0], str(index), shard) / "file"
             for index, shard in enumerate(shards)]
    barrier, errors = multiprocessing.Barrier(2), multiprocessing.Queue()

    def lock_both_files(index):
        fcntl.lockf(os.open(paths[index], os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        barrier.wait()
        time.sleep(0.2 * index)
        if index == 0:
            signal.signal(signal.SIGALRM, lambda *_: None)
            signal.siginterrupt(signal.SIGALRM, False)
            signal.setitimer(signal.ITIMER_REAL, timer_seconds, timer_seconds)
        errors.put(capture_error(fcntl.lockf, os.open(paths[1 - index], os.O_RDWR), fcntl.LOCK_EX))

    start_workers(lock_both_files, 2)
    error = errors.get() if wait_until(lambda: not errors.empty(), 20) else "no result in 20 s"
    assert error in ("EDEADLK", "EDEADLOCK"), error
