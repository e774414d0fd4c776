"""CN2: the order of lock waiters across a change of the shard's leader."""

import fcntl
import os
import signal
import time

import pytest

from membership import SMALL_CLUSTER_OPTIONS, wait_for_leader
from support import start_workers

WAITER_COUNT = 6
ARRIVAL_INTERVAL_SECONDS = 0.3


@pytest.mark.parametrize("signal_number", [
    pytest.param(signal.SIGKILL, id="killed_leader"),
    pytest.param(signal.SIGTERM, id="planned_restart"),
    pytest.param(None, id="control"),
])
def test_waiters_keep_order(cluster, signal_number):
    """Waiters that called 300 ms apart get the lock in the order of their calls."""
    cluster.create(*SMALL_CLUSTER_OPTIONS, "--meta-shards=1", mount_count=2)
    (cluster.mounts[0] / "file").touch()
    orders = []
    for round_index in range(3):
        leader = wait_for_leader(cluster, 0)
        start_time = time.monotonic() + 0.5

        def hold_lock(index):
            descriptor = os.open(cluster.mounts[1] / "file", os.O_RDWR)
            time.sleep(max(0, start_time + index * ARRIVAL_INTERVAL_SECONDS - time.monotonic()))
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
            grant_time = time.monotonic()
            time.sleep(0.02)
            os.close(descriptor)
            return grant_time

        collect_grant_times = start_workers(hold_lock, WAITER_COUNT)
        descriptor = os.open(cluster.mounts[0] / "file", os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        time.sleep(3.2 + round_index / 4)
        if signal_number:
            os.kill(leader["pid"], signal_number)
            time.sleep(0.5)
        # Returns once a leader has renewed this mount's session and all waiters have reached it.
        os.utime(cluster.mounts[0])
        time.sleep(0.1)
        os.close(descriptor)
        grant_times = collect_grant_times()
        orders.append(sorted(range(WAITER_COUNT), key=grant_times.__getitem__))
        if signal_number:
            cluster.stop_processes(leader["name"])
            cluster.start_process(leader["name"])
            time.sleep(2)
    assert orders == [list(range(WAITER_COUNT))] * len(orders), f"grant orders: {orders}"
