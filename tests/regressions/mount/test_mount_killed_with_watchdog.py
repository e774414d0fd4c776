"""A mount process that is killed together with its watchdog, as by a kill of its cgroup.

The hang needs a kernel whose FUSE invalidations wait uninterruptibly, such as Linux 6.1. On
Linux 7.3 those waits are killable, and the test passes. See harness/virtual_machine.py.
"""

import contextlib
import mmap
import os
import signal
import time

import pytest

from small_cluster import suspend_mount
from support import (MIB, TIMEOUT_EXIT_CODE, make_depot_option, run_command, start_workers,
                     wait_until)


def list_process_tree(pid):
    children = run_command("ps", "-o", "pid=", "--ppid", pid, check=False).stdout.split()
    return [pid] + [member for child in children for member in list_process_tree(int(child))]


@pytest.mark.xfail(reason="K28: on Linux 6.1, the invalidation keeps /dev/fuse open", strict=False)
def test_calls_fail_and_mount_restarts(cluster):
    """Calls fail and the mount restarts, also if it died during an invalidation of pages."""
    cluster.create("--no-throttle", make_depot_option(ssd=3), "--meta-nodes=1",
                   "--meta-shards=1", "--migrators=0", mount_count=2, lease_seconds=20)
    paths = [mount / "file" for mount in cluster.mounts]
    paths[1].write_bytes(b"A" * MIB)
    pid = cluster.get_processes()["mount0"]["pid"]

    def load_first_byte(_):
        signal.signal(signal.SIGBUS, signal.SIG_DFL)
        mapping = mmap.mmap(os.open(paths[0], os.O_RDONLY), MIB, mmap.MAP_PRIVATE, mmap.PROT_READ)
        suspend_mount(pid)
        time.sleep(0.1)
        return mapping[0]

    # The page fault waits for the mount, and the watchdog's invalidation for that page's lock.
    start_workers(load_first_byte, 1)
    time.sleep(3)
    for member in list_process_tree(pid)[::-1]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(member, signal.SIGKILL)

    has_exited = wait_until(lambda: not cluster.get_processes()["mount0"]["running"], 15, 1)
    result = run_command("ls", cluster.mounts[0], timeout=5, check=False)
    is_blocked = result.returncode == TIMEOUT_EXIT_CODE
    cluster.start_process("mount0", check=False)
    has_restarted = run_command("ls", paths[0], timeout=5, check=False).returncode == 0
    assert has_restarted and not is_blocked, (
        f"has_exited={has_exited}, is_blocked={is_blocked}, has_restarted={has_restarted}")
