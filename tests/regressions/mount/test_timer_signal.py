"""Writes of a process that handles signals."""

import os
import signal
import time

from support import (USER_ID, capture_error, create_directory, make_depot_option, run_workers,
                     switch_user)

APPEND_SECONDS = 15
TIMER_INTERVAL_SECONDS = 0.001
RECORD = b"one line of a log file\n"


def test_handled_signal_does_not_abort_mount(cluster):
    """O_APPEND writes of an unprivileged process with a SIGALRM handler all succeed."""
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    path = create_directory(cluster.mounts[0] / "home", USER_ID) / "log"

    def append_records(_):
        switch_user(USER_ID)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.siginterrupt(signal.SIGALRM, False)
        signal.setitimer(signal.ITIMER_REAL, TIMER_INTERVAL_SECONDS, TIMER_INTERVAL_SECONDS)
        start_time = time.monotonic()
        record_count, error = 0, None
        while error is None and time.monotonic() < start_time + APPEND_SECONDS:
            error = capture_error(os.write, descriptor, RECORD)
            record_count += error is None
        signal.setitimer(signal.ITIMER_REAL, 0)
        error = error or capture_error(os.close, descriptor)
        return record_count, error, time.monotonic() - start_time

    [(record_count, error, elapsed_seconds)] = run_workers(append_records, 1)
    if error is not None:
        time.sleep(1)
    is_running = cluster.get_processes()["mount0"]["running"]
    assert error is None and is_running, (
        f"error={error} after record_count={record_count} and {elapsed_seconds:.2f} s; "
        f"mount is_running={is_running}; log={cluster.read_logs('mount0')[-300:]!r}")
    assert path.stat().st_size == record_count * len(RECORD)
