"""`packaging/incremental-rsync` ends if its mount is killed. The hang is a race."""

import os
import random
import signal
import subprocess
import time

import pytest

from small_cluster import get_pids
from support import SOURCE_DIRECTORY, make_depot_option, run_command, wait_until


@pytest.mark.scale
def test_run_ends(cluster):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    mount, cursor_path = cluster.mounts[0], cluster.directory / "cursor"
    command = ["env", f"PATH={cluster.binary.parent}:{os.environ['PATH']}",
               SOURCE_DIRECTORY / "packaging/incremental-rsync",
               mount, cluster.directory / "target", cursor_path]
    paths = [mount / f"d{index % 12}/e{index % 5}/f{index}" for index in range(400)]
    for index, path in enumerate(paths):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(b"0")
        if index < 60:
            os.link(path, f"{path}l")
    generator = random.Random(0)
    for step in range(1, 9):
        run_command(*command)
        cursor_path.unlink()
        for path in generator.sample(paths, 60):
            path.write_bytes(generator.randbytes(4))
        pid = get_pids(cluster)["mount0"]
        script = subprocess.Popen(command, cwd="/", stderr=subprocess.DEVNULL)
        time.sleep(step * 0.05)
        os.kill(pid, signal.SIGKILL)
        assert wait_until(lambda: script.poll() is not None, 20), f"{step=} has not ended"
        cluster.stop_processes("mount0")
        cluster.start_process("mount0")
