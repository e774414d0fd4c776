"""Open defects of the data path and the depots."""

import os
import signal
import threading

import pytest

from support import (capture_error, make_depot_option, open_new_files, set_descriptor_limit,
                     wait_until)


@pytest.mark.xfail(reason="K48: the waiting calls of one account are limited", strict=False)
def test_many_calls_wait_for_a_short_outage(cluster):
    """No fsync gives EAGAIN, however many threads wait for a depot."""
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    cluster.add_setting(["mount0"], "write_timeout = '120s'")
    mount_pid = cluster.list_processes()["mount0"]["pid"]
    cluster.kill_processes("ssd-0")
    set_descriptor_limit(8192)
    descriptors = open_new_files(cluster.mounts[0], 4500)
    errors = set()

    def save_byte(descriptor):
        errors.add(capture_error(os.write, descriptor, b"x") or capture_error(os.fsync, descriptor))

    for descriptor in descriptors:
        threading.Thread(target=save_byte, args=(descriptor,), daemon=True).start()
    is_refused = wait_until(lambda: "EAGAIN" in errors, 10)
    os.kill(mount_pid, signal.SIGKILL)  # Closing the files would wait for their dirty bytes.
    assert not is_refused
