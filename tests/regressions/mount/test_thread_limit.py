"""A user's own mount that cannot start another thread."""

import subprocess
import sys

from support import (check_precondition, create_directory, format_result, libc,
                     make_depot_option, run_command)

CLONE_NEWNS = 0x20000
MOUNT_USER_ID = 65534  # fusermount3 needs a user that has a name.
WRITE_SCRIPT = """
import os, time
descriptors = [os.open(str(index), os.O_CREAT | os.O_RDWR) for index in range(8)]
for descriptor in descriptors:
    os.ftruncate(descriptor, 1)
    os.write(descriptor, b"x" * 4_000_000)
time.sleep(2)
for descriptor in descriptors:
    os.fsync(descriptor)
"""
LOCK_SCRIPT = """
import concurrent.futures, errno, fcntl, time
def take_lock():
    with open("lock") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
with concurrent.futures.ThreadPoolExecutor(100) as executor, open("lock", "w") as held_file:
    fcntl.flock(held_file, fcntl.LOCK_EX)
    futures = [executor.submit(take_lock) for _ in range(100)]
    time.sleep(3)
errors = {future.exception() and future.exception().errno for future in futures}
assert errors == {None, errno.ENOLCK}, errors
"""


def start_limited_mount(cluster):
    """Restarts mount1 as MOUNT_USER_ID in a new mount namespace, and sets its RLIMIT_NPROC to 1."""
    cluster.stop_processes("mount1")
    check_precondition(libc.unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
    run_command("sh", "-ec", f"""
        mount --make-rprivate /
        mount --mkdir -t tmpfs tmpfs devices
        mknod --mode 666 devices/fuse c 10 229
        mount --bind devices/fuse /dev/fuse
        cp "$0" exnode
        chmod 755 config logs
        chown -R {MOUNT_USER_ID} mnt1 config/mount1 logs/mount1.log
        """, cluster.binary, cwd=cluster.directory)
    process = subprocess.Popen(
        [cluster.directory / "exnode", "mount", "--config", cluster.get_config_path("mount1"),
         "--ready-fd", "1"],
        stdout=subprocess.PIPE, cwd="/", user=MOUNT_USER_ID, group=MOUNT_USER_ID, extra_groups=[])
    check_precondition(process.stdout.read(1), cluster.read_logs("mount1")[-500:])
    run_command("prlimit", "--pid", process.pid, "--nproc=1", user=MOUNT_USER_ID)
    return process


def test_mount_serves_writes_and_locks_at_thread_limit(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    home = create_directory(cluster.mounts[0] / "home", MOUNT_USER_ID)
    process = start_limited_mount(cluster)
    for script in LOCK_SCRIPT, WRITE_SCRIPT:
        result = run_command(sys.executable, "-c", script, user=MOUNT_USER_ID,
                             cwd=cluster.mounts[1] / "home", check=False)
        assert (result.returncode, process.poll()) == (0, None), format_result(result)
    assert (home / "7").read_bytes() == b"x" * 4_000_000
