"""CN6: EDEADLK for processes that lock in ascending order and give up after a timeout."""

import fcntl
import os
import signal
import time

import pytest

from membership import SMALL_CLUSTER_OPTIONS
from support import capture_error, run_workers

LOCK_TIMEOUT_SECONDS = 0.08
# Each step is (start in seconds, action, byte offset). An "attempt" ends by SIGALRM.
SCHEDULES = [
    [(0, "lock", 1), (0.4, "lock", 2), (1.5, "unlock", 0)],
    [(0.1, "attempt", 1), (0.3, "lock", 2), (0.8, "lock", 3), (1.4, "unlock", 0)],
    [(0.5, "attempt", 1), (0.7, "lock", 3), (1.3, "unlock", 0)],
]


class LockTimeout(Exception):
    pass


def raise_timeout(signal_number, frame):
    raise LockTimeout


def run_step(descriptor, action, offset):
    if action == "unlock":
        return fcntl.lockf(descriptor, fcntl.LOCK_UN)
    try:
        signal.setitimer(signal.ITIMER_REAL, LOCK_TIMEOUT_SECONDS if action == "attempt" else 0)
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, offset)
    except LockTimeout:
        pass


@pytest.mark.parametrize("has_attempts, uses_mount", [
    pytest.param(True, True, id="timeouts"),
    pytest.param(False, True, id="control_no_timeouts"),
    pytest.param(True, False, id="control_local_file_system"),
])
def test_ordered_locks_never_deadlock(cluster, has_attempts, uses_mount):
    """Each single-threaded process holds only bytes below the one that it waits for."""
    cluster.create(*SMALL_CLUSTER_OPTIONS)
    path = (cluster.mounts[0] if uses_mount else cluster.directory) / "file"
    path.touch()
    errors = []
    for _ in range(3):
        start_time = time.monotonic() + 0.5

        def run_schedule(index):
            signal.signal(signal.SIGALRM, raise_timeout)
            descriptor = os.open(path, os.O_RDWR)
            step_errors = []
            for step_seconds, action, offset in SCHEDULES[index]:
                time.sleep(max(0, start_time + step_seconds - time.monotonic()))
                if action != "attempt" or has_attempts:
                    step_errors.append(capture_error(run_step, descriptor, action, offset))
            return [(index, error) for error in step_errors if error]

        errors += sum(run_workers(run_schedule, len(SCHEDULES)), [])
    assert not errors, f"(process index, errno) in 3 rounds: {errors}"
