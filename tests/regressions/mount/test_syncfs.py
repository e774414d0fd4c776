"""syncfs, and the loop device that a mount needs for it."""

import contextlib
import ctypes
import errno
import mmap
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest

from harness.kernel import RELEASE
from small_cluster import suspend_mount
from support import (USER_ID, capture_error, check_precondition, create_file, known_bug, libc,
                     make_depot_option, run_command, wait_until)

CLONE_NEWNS = 0x20000

needs_syncfs_request = pytest.mark.xfail(
    RELEASE < (6, 18), reason="K8: the kernel sends no SYNCFS request", strict=False)
needs_write_back = pytest.mark.skipif(
    RELEASE < (6, 18), reason="this mount saves each write before it returns")


def call_syncfs(descriptor):
    return None if libc.syncfs(descriptor) == 0 else errno.errorcode[ctypes.get_errno()]


@needs_syncfs_request
def test_syncfs_saves_writes_and_stores(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    pid = cluster.get_processes()["mount0"]["pid"]
    (cluster.mounts[0] / "mapped").write_bytes(bytes(6))
    mapping = mmap.mmap(os.open(cluster.mounts[0] / "mapped", os.O_RDWR), 6)
    mapping[:] = b"record"
    for index in range(20):
        os.write(os.open(cluster.mounts[0] / str(index), os.O_WRONLY | os.O_CREAT), b"record")
    assert call_syncfs(os.open(cluster.mounts[0], os.O_RDONLY)) is None
    os.kill(pid, signal.SIGKILL)
    assert [path.read_bytes() for path in cluster.mounts[1].iterdir()] == [b"record"] * 21


@needs_syncfs_request
def test_syncfs_reports_lost_write_once(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    path = create_file(cluster.mounts[0] / "file", b"old\n", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", 4)
    time.sleep(2)
    run_command("bash", "-c", 'echo new >> "$0"', path)
    descriptor = os.open(path, os.O_RDONLY)
    assert [call_syncfs(descriptor), call_syncfs(descriptor)] == ["EDQUOT", None]
    assert capture_error(os.fsync, descriptor) == "EDQUOT"

    # Another user's call does not take the report from a handle that was open at the loss.
    writer = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.write(writer, b"new\n")
    run_command("sync", "-f", cluster.mounts[0], user=USER_ID, check=False)
    assert call_syncfs(writer) == "EDQUOT"


@needs_syncfs_request
@pytest.mark.parametrize("has_restarts", [False, True])
def test_other_user_does_not_take_report_of_closed_file(cluster, has_restarts):
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    path = create_file(cluster.mounts[0] / "file", b"old\n", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", 4)
    time.sleep(2)
    run_command("bash", "-c", 'echo new >> "$0"', path, user=USER_ID, check=False)
    exit_codes = []
    for user in USER_ID + 1, USER_ID + 2, USER_ID, USER_ID:
        result = run_command("sync", "-f", cluster.mounts[0], user=user, check=False)
        exit_codes.append(result.returncode)
        if has_restarts:
            cluster.stop_processes("mount0")
            cluster.start_process("mount0")
    assert exit_codes == [1, 0, 1, 0]


@known_bug("J40", is_race=True)
def test_other_user_does_not_take_report_of_file_open_at_restart(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4))
    path = create_file(cluster.mounts[0] / "file", b"old\n", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", 4)
    time.sleep(2)
    with subprocess.Popen(["bash", "-c", 'exec 3>> "$0"; echo new >&3; echo; exec sleep 60', path],
                          user=USER_ID, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        cluster.stop_processes("mount0")
        cluster.start_process("mount0")
        writer.kill()
    exit_codes = [run_command("sync", "-f", cluster.mounts[0], user=user, check=False).returncode
                  for user in (USER_ID + 1, USER_ID, USER_ID)]
    assert exit_codes == [1, 1, 0]


def create_private_cluster(cluster, mount_count=1):
    # Another test's new mount namespace would keep a copy of the mount.
    check_precondition(libc.unshare(CLONE_NEWNS) == 0, "unshare failed")
    run_command("mount", "--make-rprivate", "/")
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=mount_count)


def test_unmount_ends_process_and_source_is_exnode(cluster):
    create_private_cluster(cluster)
    source = run_command("findmnt", "--noheadings", "--output", "SOURCE", cluster.mounts[0]).stdout
    assert source == "exnode\n"
    device = cluster.mounts[0].stat().st_dev
    name = f"{os.major(device)}:{os.minor(device)}{'-fuseblk' if os.major(device) else ''}"
    assert Path("/sys/class/bdi", name, "read_ahead_kb").read_text() == "2048\n"
    run_command("umount", cluster.mounts[0])
    assert wait_until(lambda: not cluster.get_processes()["mount0"]["running"], 20)


def create_cluster_without_block_device(cluster, settings=""):
    """Returns the process of the first mount, whose configuration file gets `settings`."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    cluster.stop_processes("mount0")
    with open(cluster.get_config_path("mount0"), "a") as config_file:
        config_file.write(f"\n{settings}\n")
    process = subprocess.Popen(
        ["setpriv", "--bounding-set=-mknod", "--inh-caps=-mknod", cluster.binary, "mount",
         "--config", cluster.get_config_path("mount0"), "--ready-fd", "1"], stdout=subprocess.PIPE)
    check_precondition(process.stdout.read(1), "the mount did not start without CAP_MKNOD")
    return process


@pytest.mark.parametrize("is_mapped", [False, pytest.param(True, marks=pytest.mark.xfail(
    reason="K8: a mount without a loop device gets no SYNCFS request", strict=False))])
def test_syncfs_saves_writes_without_block_device(cluster, is_mapped):
    process = create_cluster_without_block_device(cluster)
    descriptor = os.open(create_file(cluster.mounts[0] / "file", bytes(6), 0), os.O_RDWR)
    if is_mapped:
        mapping = mmap.mmap(descriptor, 6)
        mapping[:] = b"record"
    else:
        os.write(descriptor, b"record")
    error = call_syncfs(descriptor)
    process.kill()
    assert error or (cluster.mounts[1] / "file").read_bytes() == b"record"


@pytest.mark.parametrize("save_file", [os.fsync, os.close])
def test_buffered_writes_without_block_device_share_commits(cluster, save_file):
    write_count = 1000
    process = create_cluster_without_block_device(cluster, "buffer_without_syncfs = true")
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    for _ in range(write_count):
        os.write(descriptor, b"record")
    save_file(descriptor)
    process.kill()
    assert (cluster.mounts[1] / "file").read_bytes() == b"record" * write_count
    assert cluster.sum_metric('exnode_meta_request_seconds_count{.*operation="commit_write".*}',
                              role="meta") < write_count // 10


@needs_syncfs_request
def test_unmount_waits_for_stores_of_closed_file(cluster):
    create_private_cluster(cluster, mount_count=2)
    processes = cluster.get_processes()
    with open(create_file(cluster.mounts[0] / "file", bytes(6), 0), "r+b") as file:
        libc.mmap.restype = ctypes.c_void_p  # The module mmap would keep a descriptor.
        address = libc.mmap(None, 6, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), None)
    ctypes.memmove(address, b"record", 6)
    pids = [str(process["pid"]) for process in processes.values() if process["role"] == "depot"]
    run_command("kill", "-STOP", *pids)
    # A blocked munmap can also block the other threads of this process.
    subprocess.Popen(["sh", "-c", 'sleep 1; kill -CONT "$@"', "sh", *pids])
    libc.munmap(ctypes.c_void_p(address), 6)
    run_command("umount", "--lazy", "--no-canonicalize", cluster.mounts[0])
    with contextlib.suppress(ProcessLookupError):
        os.kill(processes["mount0"]["pid"], signal.SIGKILL)
    assert (cluster.mounts[1] / "file").read_bytes() == b"record"


def test_saved_write_without_block_device_ignores_earlier_loss(cluster):
    create_cluster_without_block_device(cluster)
    path = create_file(cluster.mounts[0] / "file", b"old\n", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", 100)
    time.sleep(2)
    with pytest.raises(OSError, match="quota"), open(path, "ab", buffering=0) as file:
        file.write(bytes(200))
    assert capture_error(os.write, os.open(path, os.O_WRONLY | os.O_APPEND), b"new\n") is None
    assert (cluster.mounts[1] / "file").read_bytes() == b"old\nnew\n"


@needs_syncfs_request
def test_syncfs_saves_stores_while_request_queue_is_congested(cluster):
    """The kernel's own write-back for syncfs skips files then."""
    cluster.create("--no-throttle", make_depot_option(ssd=4), mount_count=2)
    pid = cluster.get_processes()["mount0"]["pid"]
    device = cluster.mounts[0].stat().st_dev
    control_directory = cluster.directory / "fusectl"
    control_directory.mkdir()
    run_command("mount", "-t", "fusectl", "none", control_directory)
    connection = control_directory / str(os.major(device) << 20 | os.minor(device))
    (connection / "congestion_threshold").write_text("1")
    run_command("umount", control_directory)
    paths = [create_file(cluster.mounts[0] / str(index), bytes(6), 0) for index in range(5)]
    mappings = [mmap.mmap(os.open(path, os.O_RDWR), 6) for path in paths]
    for mapping in mappings:
        mapping[:] = b"record"
    descriptor = os.open(cluster.mounts[0], os.O_RDONLY)
    suspend_mount(pid)
    threading.Timer(0.2, os.kill, [pid, signal.SIGCONT]).start()
    assert call_syncfs(descriptor) is None
    os.kill(pid, signal.SIGKILL)
    assert [path.read_bytes() for path in cluster.mounts[1].iterdir()] == [b"record"] * len(paths)
