"""RC2: the order of lock waiters when the holder unlocks during a failover."""

import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import make_depot_option

ROUND_COUNT, WAITER_COUNT = 4, 4
SHARD_SHIFT = 48


def record_lock_order(cluster, name, kills_leader, unlock_delay_seconds):
    """Returns the indexes of the waiters in the order in which they got the lock."""
    def wait_for_lock(index):
        with open(cluster.mounts[1 + index % 2] / name, "rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            order.append(index)

    order = []
    with ThreadPoolExecutor(WAITER_COUNT) as executor, open(cluster.mounts[0] / name,
                                                            "wb") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        shard = os.fstat(holder.fileno()).st_ino >> SHARD_SHIFT
        waiters = []
        for index in range(WAITER_COUNT):
            waiters.append(executor.submit(wait_for_lock, index))
            time.sleep(0.5)
        leader = next(name for name, process in cluster.get_processes().items()
                      if shard in process["leader_of"])
        if kills_leader:
            cluster.kill_by_name(leader)
        time.sleep(unlock_delay_seconds)
        fcntl.flock(holder, fcntl.LOCK_UN)
        for waiter in waiters:
            waiter.result()
    if kills_leader:
        cluster.start_process(leader)
        time.sleep(3)
    return order


@pytest.mark.parametrize("kills_leader, unlock_delay_seconds", [
    pytest.param(True, 0, id="unlock_during_failover"),
    pytest.param(True, 4, id="control_unlock_after_failover"),
    pytest.param(False, 0, id="control_no_failover"),
])
def test_waiters_get_lock_in_call_order(cluster, kills_leader, unlock_delay_seconds):
    """All waiters have called before the fault, so no new caller passes them."""
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3), mount_count=3)
    orders = [record_lock_order(cluster, f"file{index}", kills_leader, unlock_delay_seconds)
              for index in range(ROUND_COUNT)]
    assert orders == [list(range(WAITER_COUNT))] * ROUND_COUNT
