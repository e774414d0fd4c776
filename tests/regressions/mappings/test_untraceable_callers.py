"""Calls from outside the mount's PID namespace, whose arguments it cannot read."""

import contextlib
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import pytest

from support import (USER_ID, capture_error, check_precondition, create_file, make_depot_option,
                     run_workers)

RWF_NOAPPEND = 0x20


def create_contained_file(cluster, quota_bytes=100):
    """Starts the mount in a PID namespace of its own, and returns the path of a file on it."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    path = create_file(cluster.mounts[0] / "file", b"header", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", quota_bytes)
    cluster.stop_processes("mount0")
    process = subprocess.Popen(
        ["unshare", "--pid", "--kill-child", "--mount-proc", cluster.binary, "mount", "--config",
         cluster.get_config_path("mount0"), "--ready-fd", "1"], stdout=subprocess.PIPE)
    check_precondition(process.stdout.read(1), "the mount did not start in a PID namespace")
    return Path(f"/proc/{process.pid}/root{path}")


def test_noappend_flag_does_not_append(cluster):
    path = create_contained_file(cluster)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    error = capture_error(os.pwritev, descriptor, [b"H"], 0, RWF_NOAPPEND)
    assert path.read_bytes() == (b"header" if error else b"Header")


def test_appends_beside_size_changes_are_not_refused(cluster):
    """The mount must know every size from which the kernel can take the offset of an append."""
    paths = [create_contained_file(cluster, 1 << 40), cluster.mounts[1] / "file"]
    deadline = time.monotonic() + 10

    def change_size(index):
        path, generator = paths[index % 2], random.Random(index)
        descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
        copy_descriptor = os.memfd_create("copy")
        operations = [
            lambda: os.write(descriptor, b"x" * generator.choice([1, 100, 9000, 1_500_000])),
            lambda: os.write(descriptor, b"x" * 10),
            lambda: os.fsync(descriptor),
            lambda: os.ftruncate(descriptor, generator.randrange(20000)),
            lambda: os.posix_fallocate(descriptor, 0, generator.randrange(1, 20000)),
            lambda: os.sendfile(copy_descriptor, descriptor, 0, 20000),
            lambda: os.close(os.open(path, os.O_RDONLY | os.O_CREAT)),
            lambda: os.chmod(path, 0o644),
            lambda: os.stat(path)]
        while time.monotonic() < deadline:
            generator.choice(operations if index < 4 else operations[:3])()

    run_workers(change_size, 7)


@pytest.mark.parametrize("has_later_handle", [False, pytest.param(True, marks=pytest.mark.xfail(
    reason="K13: GETATTR names no handle", strict=False))])
def test_fstat_does_not_shrink_without_error(cluster, has_later_handle):
    path = create_contained_file(cluster)
    descriptor = os.open(path, os.O_RDWR)
    time.sleep(2)  # For the quota to take effect.
    # Only a traceable caller's write returns before it is saved.
    namespace_path = Path(*path.parts[:3], "ns/pid_for_children")
    subprocess.run(["nsenter", f"--pid={namespace_path}", sys.executable, "-c",
                    "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY), bytes(200))",
                    path], check=True, timeout=60)
    if has_later_handle:
        os.open(path, os.O_RDONLY)
    with contextlib.suppress(OSError):
        assert os.fstat(descriptor).st_size == 200
