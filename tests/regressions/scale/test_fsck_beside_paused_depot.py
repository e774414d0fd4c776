"""NS3: `fsck` gives up on a depot that has just been paused after about 5 s, as cba6541 does."""

import os
import signal
import time

import pytest

from support import make_depot_option, measure_seconds


@pytest.mark.scale
@pytest.mark.parametrize("delay_seconds", [pytest.param(0, id="still_up"),
                                           pytest.param(5, id="control_marked_down")])
def test_fsck_does_not_wait_for_paused_depot(cluster, delay_seconds):
    cluster.create("--no-throttle", "--depot-capacity=512MiB", make_depot_option(4),
                   "--meta-shards=1", lease_seconds=30)
    pid = cluster.list_processes(role="depot")[0]["pid"]
    os.kill(pid, signal.SIGSTOP)
    time.sleep(delay_seconds)
    duration = measure_seconds(cluster.run_fsck)
    os.kill(pid, signal.SIGCONT)
    assert duration < 15, f"{duration=}"
