"""A mount whose processes are the last ones of their mount namespace."""

import contextlib
import os
import select
import signal
import subprocess
from pathlib import Path

import pytest

from small_cluster import suspend_mount
from support import check_precondition, make_depot_option, run_command


def abort_connection(cluster, device):
    directory = cluster.directory / "connections"
    run_command("mount", "--mkdir", "-t", "fusectl", "none", directory)
    with contextlib.suppress(FileNotFoundError):
        (directory / str(os.major(device) << 20 | os.minor(device)) / "abort").write_text("1")


@pytest.mark.parametrize("last_process", ["mount", "watchdog"])
def test_killed_processes_exit(cluster, last_process):
    """The unmount at the namespace's end does not wait for a reply from the exiting process."""
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    cluster.stop_processes("mount0")
    process = subprocess.Popen(
        ["unshare", "--mount", cluster.binary, "mount", "--config",
         cluster.get_config_path("mount0"), "--ready-fd", "1"], stdout=subprocess.PIPE)
    check_precondition(process.stdout.read(1), "the mount did not start in a mount namespace")
    device = os.stat(f"/proc/{process.pid}/root{cluster.mounts[0]}").st_dev
    watchdog_pid = int(run_command("ps", "-o", "pid=", "--ppid", process.pid).stdout)
    suspend_mount(watchdog_pid)
    pids = [watchdog_pid, process.pid] if last_process == "mount" else [process.pid, watchdog_pid]
    for pid in pids:
        pid_descriptor = os.pidfd_open(pid)
        os.kill(pid, signal.SIGKILL)
        if not select.select([pid_descriptor], [], [], 40)[0]:
            wait_channel = Path(f"/proc/{pid}/wchan").read_text()
            abort_connection(cluster, device)
            pytest.fail(f"process {pid} remains 40 s after SIGKILL; wait_channel={wait_channel}")
