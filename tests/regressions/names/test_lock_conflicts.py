"""Lock conflicts with a stopped mount, and lock cycles that no single shard sees."""

import fcntl
import multiprocessing
import os
import signal
import time

import pytest

from small_cluster import suspend_mount
from support import (capture_error, check_precondition, create_directory, make_depot_option,
                     run_workers, start_workers)

SHARD_SHIFT = 48


def test_stopped_mount_blocks_only_its_locked_ranges(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    mount_pid = cluster.get_processes()["mount0"]["pid"]
    first, second = (os.open(mount / "file", os.O_RDWR | os.O_CREAT) for mount in cluster.mounts)
    for _ in range(200):
        fcntl.lockf(first, fcntl.LOCK_EX, 1)
        fcntl.lockf(first, fcntl.LOCK_UN, 1)
    suspend_mount(mount_pid)
    errors = [capture_error(fcntl.lockf, second, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
              for offset in (100, 0)]
    os.kill(mount_pid, signal.SIGCONT)
    assert errors == [None, None]


def create_shard_directories(cluster, shard_count):
    """Starts the cluster, and returns the name of a directory for each shard."""
    cluster.create("--no-throttle", f"--meta-shards={shard_count}", make_depot_option(ssd=4),
                   mount_count=2)
    paths = [create_directory(cluster.mounts[0] / str(index)) for index in range(32)]
    names = {path.stat().st_ino >> SHARD_SHIFT: path.name for path in paths}
    check_precondition(len(names) == shard_count, "a shard has no directory")
    return names


def lock_in_ring(cluster, owner_count, shard_count, is_closed):
    """Each process locks its own file, then the next one's. Unless `is_closed`, the last process
    only holds its lock for 8 s. Returns the errors."""
    names = create_shard_directories(cluster, shard_count)
    barrier = multiprocessing.Barrier(owner_count)

    def lock_two_files(index):
        first, second = (
            os.open(cluster.mounts[index % 2] / names[number % shard_count] / str(number),
                    os.O_RDWR | os.O_CREAT) for number in (index, (index + 1) % owner_count))
        fcntl.lockf(first, fcntl.LOCK_EX)
        barrier.wait()
        if index == owner_count - 1 and not is_closed:
            time.sleep(8)
            error = None
        else:
            error = capture_error(fcntl.lockf, second, fcntl.LOCK_EX)
        os.close(first)
        os.close(second)
        return error

    return [error for error in run_workers(lock_two_files, owner_count) if error]


@pytest.mark.hard_timeout(90)
@pytest.mark.parametrize("owner_count, shard_count", [(2, 2), (5, 3), (70, 1)])
def test_one_call_of_a_lock_cycle_gives_edeadlk(cluster, owner_count, shard_count):
    errors = lock_in_ring(cluster, owner_count, shard_count, is_closed=True)
    assert errors in (["EDEADLK"], ["EDEADLOCK"])


def test_chain_of_lock_waits_gives_no_error(cluster):
    assert lock_in_ring(cluster, 5, 3, is_closed=False) == []


def test_cycle_behind_idle_reader_gives_edeadlk(cluster):
    names = create_shard_directories(cluster, 2)
    paths = [cluster.mounts[0] / names[shard] / "file" for shard in range(2)]
    for path in paths:
        fcntl.lockf(os.open(path, os.O_RDWR | os.O_CREAT), fcntl.LOCK_SH)
    barrier, errors = multiprocessing.Barrier(2), multiprocessing.Queue()

    def lock_both_files(index):
        fcntl.lockf(os.open(paths[index], os.O_RDWR), fcntl.LOCK_SH)
        barrier.wait()
        errors.put(capture_error(fcntl.lockf, os.open(paths[1 - index], os.O_RDWR), fcntl.LOCK_EX))

    start_workers(lock_both_files, 2)
    assert errors.get(timeout=60) in ("EDEADLK", "EDEADLOCK")
