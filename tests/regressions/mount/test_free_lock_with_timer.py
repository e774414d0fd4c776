"""NM3: a handled signal makes a blocking lock call fail with EINTR, although the lock is free."""

import ctypes
import fcntl
import os
import signal
import time

import pytest

from support import libc, make_depot_option, start_workers


@pytest.mark.parametrize("was_contended", [pytest.param(True, id="earlier_contention"),
                                           pytest.param(False, id="control")])
def test_signal_does_not_interrupt_free_lock(cluster, was_contended):
    cluster.create("--no-throttle", "--migrators=1", make_depot_option(ssd=3))
    descriptor, other_descriptor = (
        os.open(cluster.mounts[0] / "file", os.O_RDWR | os.O_CREAT) for _ in range(2))
    if was_contended:
        fcntl.flock(other_descriptor, fcntl.LOCK_EX)
        wait_for_unlock = start_workers(
            lambda _: (time.sleep(0.5), fcntl.flock(other_descriptor, fcntl.LOCK_UN)), 1)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        wait_for_unlock()
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    error_numbers = []
    for _ in range(1000):
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        if libc.flock(descriptor, fcntl.LOCK_EX) != 0:  # fcntl.flock repeats the call after EINTR.
            error_numbers.append(ctypes.get_errno())
    signal.setitimer(signal.ITIMER_REAL, 0)
    assert not error_numbers, f"{len(error_numbers)} of 1000 calls failed: {set(error_numbers)}"
