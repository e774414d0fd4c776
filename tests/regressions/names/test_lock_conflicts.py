"""Lock conflicts that the shards cannot decide."""

import fcntl
import multiprocessing
import os
import signal

import pytest

from support import (capture_error, check_precondition, create_directory, make_depot_option,
                     start_workers)

SHARD_SHIFT = 48


@pytest.mark.xfail(reason="K24: a stopped mount's delegation covers the whole file", strict=False)
def test_stopped_mount_blocks_only_its_locked_ranges(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    mount_pid = cluster.list_processes()["mount0"]["pid"]
    first, second = (os.open(mount / "file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts)
    for _ in range(200):
        fcntl.lockf(first, fcntl.LOCK_EX, 1)
        fcntl.lockf(first, fcntl.LOCK_UN, 1)
    os.kill(mount_pid, signal.SIGSTOP)
    error = capture_error(fcntl.lockf, second, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 100)
    os.kill(mount_pid, signal.SIGCONT)
    assert error is None


@pytest.mark.xfail(reason="K31: each shard searches only its own lock waits", strict=True)
def test_lock_cycle_across_shards_gives_edeadlk(cluster):
    cluster.create("--no-throttle", "--meta-shards=2", make_depot_option(ssd=4))
    paths = [create_directory(cluster.mounts[0] / str(index)) for index in range(8)]
    directories = {path.stat().st_ino >> SHARD_SHIFT: path for path in paths}
    check_precondition(len(directories) == 2, "all directories are on one shard")
    barrier, has_deadlock_error = multiprocessing.Barrier(2), multiprocessing.Event()

    def lock_both_files(index):
        first, second = (os.open(directories[shard] / "file", os.O_RDWR | os.O_CREAT)
                         for shard in (index, 1 - index))
        fcntl.lockf(first, fcntl.LOCK_EX)
        barrier.wait()
        if capture_error(fcntl.lockf, second, fcntl.LOCK_EX) in ("EDEADLK", "EDEADLOCK"):
            has_deadlock_error.set()

    start_workers(lock_both_files, 2)
    assert has_deadlock_error.wait(5), "neither process got EDEADLK within 5 s"
