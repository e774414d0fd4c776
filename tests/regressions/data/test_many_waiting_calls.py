"""More calls wait for a depot than the mount has threads for one owner."""

import os
import signal
import threading
from pathlib import Path

import pytest

from support import (capture_error, check_precondition, make_depot_option, open_new_files,
                     set_descriptor_limit, wait_until)

PID_MAX = int(Path("/proc/sys/kernel/pid_max").read_text())

pytestmark = pytest.mark.parametrize("waiter_limit", [256, pytest.param(
    6144, marks=pytest.mark.skipif(PID_MAX < 100_000, reason=f"takes 9,000 threads; {PID_MAX=}"))])


def save_files_during_outage(cluster, waiter_limit, save_file):
    """Returns the errno names of concurrent calls of `save_file(descriptor)`."""
    call_count = waiter_limit * 4500 // 6144  # One owner's share of 6,144 is 4,032.
    cluster.create("--no-throttle", make_depot_option(ssd=3), mount_count=2)
    cluster.add_setting(["mount0"], f"write_timeout = '180s'\nwrite_waiter_limit = {waiter_limit}")
    set_descriptor_limit(8192)
    # A child process would wait in its close of each inherited descriptor.
    depot_pid = cluster.list_processes()["ssd-0"]["pid"]
    descriptors = open_new_files(cluster.mounts[0], call_count)
    check_precondition(len(descriptors) == call_count, f"opened {len(descriptors)} files")
    errors = set()
    threads = [threading.Thread(target=lambda value: errors.add(capture_error(save_file, value)),
                                args=(descriptor,), daemon=True) for descriptor in descriptors]
    os.kill(depot_pid, signal.SIGSTOP)
    try:
        for thread in threads:
            thread.start()
        wait_until(lambda: "EAGAIN" in errors, 3)
    finally:
        os.kill(depot_pid, signal.SIGCONT)
    for thread in threads:
        thread.join()
    return errors


def test_many_flushes_wait_for_a_short_outage(cluster, waiter_limit):
    """No fsync or close gives EAGAIN, and each saves its byte."""
    def save_file(descriptor):
        os.write(descriptor, b"x")
        (os.fsync if descriptor % 2 else os.close)(descriptor)

    assert save_files_during_outage(cluster, waiter_limit, save_file) == {None}
    assert {path.stat().st_size for path in cluster.mounts[1].iterdir()} == {1}


@pytest.mark.xfail(reason="K48: a write that waits holds a thread", strict=False)
def test_many_synchronous_writes_wait_for_a_short_outage(cluster, waiter_limit):
    def save_file(descriptor):
        os.pwritev(descriptor, [b"x"], 0, os.RWF_DSYNC)

    assert save_files_during_outage(cluster, waiter_limit, save_file) == {None}
