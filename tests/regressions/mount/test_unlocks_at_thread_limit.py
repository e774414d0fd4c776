"""J24 and J23: a mount that cannot start another thread, while processes unlock mapped files."""

import os
import subprocess
import sys
import time

import pytest

from small_cluster import create_small_cluster
from support import (MNT_DETACH, MNT_FORCE, check_precondition, create_directory, format_result,
                     libc, run_command)

CLONE_NEWNS = 0x20000
MOUNT_USER_ID = 65534  # fusermount3 needs a user that has a name.
PROCESS_COUNT = 32
WORKLOAD_SCRIPT = f"""
import fcntl, mmap, os, time
deadline = time.monotonic() + 5
for index in range({PROCESS_COUNT}):
    if os.fork() == 0:
        descriptor = os.open(str(index), os.O_RDWR)
        mapping = mmap.mmap(descriptor, 4096)
        while time.monotonic() < deadline:
            fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            mapping[0] = (mapping[0] + 1) % 256
            fcntl.lockf(descriptor, fcntl.LOCK_UN)
        os._exit(0)
assert not any(os.wait()[1] for _ in range({PROCESS_COUNT}))
"""


def start_user_mount(cluster):
    """Restarts mount1 as MOUNT_USER_ID in a new mount namespace."""
    cluster.stop_processes("mount1")
    check_precondition(libc.unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
    run_command("sh", "-ec", f"""
        mount --make-rprivate /
        mount --mkdir -t tmpfs tmpfs devices
        mknod --mode 666 devices/fuse c 10 229
        mount --bind devices/fuse /dev/fuse
        chmod 755 config logs
        chown -R {MOUNT_USER_ID} mnt1 config/mount1 logs/mount1.log
        """, cwd=cluster.directory)
    process = subprocess.Popen(
        [cluster.binary, "mount", "--config", cluster.get_config_path("mount1"), "--ready-fd", "1"],
        stdout=subprocess.PIPE, cwd="/", user=MOUNT_USER_ID, group=MOUNT_USER_ID, extra_groups=[])
    check_precondition(process.stdout.read(1), cluster.read_logs("mount1")[-500:])
    return process


@pytest.mark.parametrize("has_limit", [pytest.param(True, id="thread_limit"),
                                       pytest.param(False, id="control")])
def test_unlocks_of_mapped_files_finish_at_thread_limit(cluster, has_limit):
    """The 5 s workload ends (J24), and another mount can then change one of its files (J23)."""
    mount, user_mount = create_small_cluster(cluster)
    home = create_directory(mount / "home", MOUNT_USER_ID)
    for index in range(PROCESS_COUNT):
        (home / str(index)).write_bytes(bytes(4096))
        os.chown(home / str(index), MOUNT_USER_ID, MOUNT_USER_ID)
    process = start_user_mount(cluster)
    try:
        if has_limit:
            run_command("prlimit", "--pid", process.pid, "--nproc=1", user=MOUNT_USER_ID)
        result = run_command(sys.executable, "-c", WORKLOAD_SCRIPT, user=MOUNT_USER_ID,
                             cwd=user_mount / "home", timeout=20, check=False)
        start_time = time.monotonic()
        change = run_command("truncate", "--size=0", *home.iterdir(), timeout=45, check=False)
        change_seconds = time.monotonic() - start_time
    finally:
        libc.umount2(bytes(user_mount), MNT_FORCE | MNT_DETACH)  # Ends deadlocked requests.
    assert (result.returncode, change.returncode) == (0, 0), (
        f"workload: {format_result(result)}; truncation on the other mount: "
        f"{format_result(change)} after {change_seconds:.1f} s")
