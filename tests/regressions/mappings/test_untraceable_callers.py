"""Calls from outside the mount's PID namespace, whose arguments it cannot read."""

import os
import subprocess
import time
from pathlib import Path

import pytest

from support import USER_ID, capture_error, check_precondition, create_file, make_depot_option

RWF_NOAPPEND = 0x20


def create_contained_file(cluster):
    """Starts the mount in a PID namespace of its own, and returns the path of a file on it."""
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    path = create_file(cluster.mounts[0] / "file", b"header", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", 100)
    cluster.stop_processes("mount0")
    process = subprocess.Popen(
        ["unshare", "--pid", "--kill-child", "--mount-proc", cluster.binary, "mount", "--config",
         cluster.get_config_path("mount0"), "--ready-fd", "1"], stdout=subprocess.PIPE)
    check_precondition(process.stdout.read(1), "the mount did not start in a PID namespace")
    return Path(f"/proc/{process.pid}/root{path}")


@pytest.mark.xfail(reason="K17: a WRITE lacks the flags of its call", strict=True)
def test_noappend_flag_does_not_append(cluster):
    path = create_contained_file(cluster)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    error = capture_error(os.pwritev, descriptor, [b"H"], 0, RWF_NOAPPEND)
    assert path.read_bytes() == (b"header" if error else b"Header")


@pytest.mark.xfail(reason="K13: GETATTR names no handle", strict=False)
def test_fstat_does_not_shrink_without_error(cluster):
    descriptor = os.open(create_contained_file(cluster), os.O_RDWR)
    time.sleep(2)  # For the quota to take effect.
    os.pwrite(descriptor, bytes(200), 0)
    time.sleep(5)  # For the background write-back to fail.
    assert capture_error(os.fstat, descriptor) or os.fstat(descriptor).st_size == 200
